# A node on a moved store's old URL deleted its files

Found by an independent tester of the cold store, on real processes.

**Seen.** After a move, one node of three kept the old URL. It deleted 12 of the 15 files that it made, and reported nothing.

**Cause.** A node's signature in the store counted for ever, so the old store passed as shared. Only the series' own nodes were counted, so all holders could have stayed behind together.

**Fix.** Each node keeps replacing its signature. One counts only if this process has seen it appear, within three periods. Most of the series' nodes and most of all nodes must have one.

**Tests.** `ColdLossTest.aStoreThatTheOthersHaveLeftIsLeftNoFiles` and `HarmedColdStoreTest.ownersThatAllStayOnAMovedStoreLeaveNothingToIt`.

**Cost.** Three requests a node, once or twice in a period. No file goes for up to two periods after a start, or while the store takes no writes.
