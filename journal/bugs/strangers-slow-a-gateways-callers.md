# A gateway passed calls on before it had judged them

**Found by.** An independent tester of assumptions about outside software, at a7b1cbc49.

**How it showed.** 200 connections without a token repeated an empty `POST`. Each made the gateway shake hands with a node, and a token's reads took 7 to 37 times as long.

**Cause.** A gateway had one open route for all that it did not answer itself. So it knew neither a call's right, nor whether it was a read. That also caused
[gateway-hides-the-callers-address](gateway-hides-the-callers-address.md) and [gateway-does-not-retry-fresh-reads](gateway-does-not-retry-fresh-reads.md).

**Fix.** The gateway takes its routes from the node's own table (`HttpApi.outline`), and only their endpoints differ. So it gives 400, 401, 403, 404 and 405 as a node would, without calling one. The node still judges what is passed on.

**Cost.** A gateway knows only the calls of its own release. A call that concerns one node gets 401 or 403 before its 421.

**Test.** `GatewaysTest.aGatewayJudgesTokensItselfAndTakesAFreshReadToAnotherNode`, in which the gateway's node is paused.

## A second reading

A gateway and a node refused the same calls for the same tokens. But [a gateway that had reached no node](gateway-without-a-node-denies-new-tokens.md) refused valid ones too.
