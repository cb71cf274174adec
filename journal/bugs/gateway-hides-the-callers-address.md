# No log had the address of a call that came through a gateway

**Found by.** An independent tester of assumptions about outside software, at a7b1cbc49.

**How it showed.** An operator's call and a denied one were logged by the node with the gateway's address, and not at all by the gateway.

**Cause and fix.** As in [strangers-slow-a-gateways-callers](strangers-slow-a-gateways-callers.md). A gateway now judges and logs with the code that a node uses.

**Test.** `GatewaysTest.aGatewayJudgesTokensItselfAndTakesAFreshReadToAnotherNode` looks for both calls in the gateway's log.
