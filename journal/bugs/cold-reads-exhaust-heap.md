# Reads of a large window from the cold store ran a node out of memory

**Found by.** Reading [an earlier fix](lists-of-a-large-window-make-a-node-deaf.md), which had left them out. It then showed on a real process.

**How it showed.** A node with 384 MB of heap and 24 partitions had a window with 600,000 keys of 207 bytes in its store alone. 128 callers asked for one key each, and the node died within seconds.

**Cause.** A stored window's finals are read whole. A read of the disk first claims room for them, but one of the store did not, and each partition makes four at once.

**Fix.** It learns the size from the piece's index, and claims in the same way. It uses the pool of cold reads, so a store that hangs holds up no read of the disk.

**Test.** `JobsOfManyPartitionsTest.readsOfLargeFinalsFromTheColdStoreTakeTurnsInTheBudget`.

**Cost.** Such reads take turns. In the same case the node lived, and of 600 reads in 20 s, 189 got their sum and 411 got 503.
