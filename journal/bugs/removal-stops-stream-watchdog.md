# Once a row had closed, a stream on a node that had fallen behind never ended

**How it showed.** After the last node of a row was removed, a node that got no feeds was 38 s behind the others, and still did not end its streams.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** The cluster's frontier in gossip is the lowest of all rows, and nobody reported a row whose lanes were closed. So it stayed at the time of the removal.
A node without partitions used the same value to skip to the present.

**Fix.** An owner reports a closed row as having reached the owner's own frontier (`RowFeeds`). That also holds while the node is still leaving, and if the row gains a lane again.

**Test.** `UnfinishedChangesTest.aNodeThatFallsBehindEndsItsStreamsThoughARowHasClosed`.

**Cost.** Nothing.
