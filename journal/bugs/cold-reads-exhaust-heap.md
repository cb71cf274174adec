# Reads of a large window from the cold store ran a node out of memory

**Found by.** Reading [an earlier fix](lists-of-a-large-window-make-a-node-deaf.md), which had left them out. It then showed on a real process.

**How it showed.** A node with 384 MB of heap and 24 partitions had a window with 600,000 keys of 207 bytes in its store alone. 128 callers asked for one key each, and the node died within seconds.

**Cause.** A stored window's finals are read whole. A read of the disk first claims room for them, but one of the store did not, and each partition makes four at once.

**Fix.** It learns the size from the piece's index, and claims in the same way. These claims have a pool of their own, so a store that hangs holds up no read of the disk.

They first shared the small pool of long cold reads. An independent tester found that one caller's list of a million keys then timed out behind its own partitions, which ran one by one. The pool is now eight times as large, and may pass the ceiling of `work`.
That list is given again with 1 GB and with 512 MB, and so is this case's. A slower store or a larger window may still get 503. [Look-ups came later.](cold-look-ups-exhaust-heap.md)

**Test.** `JobsOfManyPartitionsTest.readsOfLargeFinalsFromTheColdStoreTakeTurnsInTheBudget`, and `severalOfThemWaitForTheStoreAtOnceIfThereIsRoom`.

**Cost.** Such reads take turns. In the same case the node lived, and of 255 reads in 8 s, 183 got their sum and 72 got 503.
