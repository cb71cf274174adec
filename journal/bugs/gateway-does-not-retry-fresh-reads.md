# A gateway did not treat `POST /v1/views/read` as a read

**Found by.** An independent tester of gateways, at a7b1cbc49.

**How it showed.** With the gateway's node paused, a scorer's call got 503, and the same read by `GET` got 200 from another node. Each such call also opened a connection.

**Cause.** The relay went by the method.

**Fix.** It goes by the route, as a node does ([the same cause](strangers-slow-a-gateways-callers.md)). A call that is no read, and for whose reply the gateway has no room, now says that it may have been carried out. It had said `overloaded`, which means that nothing was done.

**Test.** `GatewaysTest.aGatewayJudgesTokensItselfAndTakesAFreshReadToAnotherNode`.
