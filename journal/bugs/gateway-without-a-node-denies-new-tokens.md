# A gateway that had reached no node refused valid tokens for good

**Found by** an independent tester of the change that [made gateways judge tokens](strangers-slow-a-gateways-callers.md).

**How it showed.** A token was added on the nodes alone, as the documents say. A gateway then restarted while it could reach no node, and answered that token with 401 and `"retry": false`.
Clients take that for an answer, and try no other address. 0.4.0 did so for events and for the binary protocol. The change had extended it to all reads.

**Cause.** Until its first news, a gateway judged by its own cluster file, and took a token that the file lacked for a false one.

**Fix.** Such a caller is *unjudged*. It has no rights, and gets 503 `unavailable`, or `OVERLOADED` in the binary protocol. A call without a token still gets 401.

**Cost.** A false token is told so only once the gateway has reached a node.

**Test.** `GatewayStartTest`.
