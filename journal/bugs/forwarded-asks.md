# One token filled an owner's heap with asks that other nodes forwarded

**How it showed.** A `read` token sent long asks for one owner through every node, within its share on each. The owner exited with `OutOfMemoryError`.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** Only the node that the client talked to charged for an ask. The owner limited their number, and not their bytes. A key that is not UTF-8 also took more than was charged.

**Fix.** `QueryTransport` charges each query from another node to its token, and answers `unavailable` beyond [a limit](../../docs/reference/limits.md#taking-turns). Both nodes weigh the decoded names.
A query that is withdrawn while its shard is paused now leaves the shard's queue at once.

**Test.** `ForwardedAsksTest.anOwnerHoldsOnlySoManyBytesForOneTokenAndLeavesRoomForOthers`.

**Cost.** A token with very many open asks, or large filters, is sent to another owner sooner.

**Ten times the input.** With ten times the asks of both kinds, and the same heaps, every node ran on and finals flowed.
