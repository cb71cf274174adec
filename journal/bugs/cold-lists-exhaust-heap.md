# Several lists of a very large cold window could end a small node

**Found by.** An independent tester, on real processes, who attacked 46c41961.

**How it showed.** Eight readers listed a cold window of 600,000 long keys. A node with 192 or 256 MB ran out of heap in two of six runs, and before that commit in none of four.
With finals that a large node had stored as one block of 5 MB a partition, it died in three runs of three.

**Cause.** A heap dump had 40 arrays of 5 MB, and 26 of them were answers that it reached through queries' claims for memory. A query that has ended stays in the queue of claims until its turn comes.
It still held its callback, which led to its reader, and so to the answers that the reader had from other queries. The reader had refused those, or had given their memory back in order to list by pages.

**Fix.** `PendingQuery` drops its callback when it ends. That also covers a query which a worker's queue holds.
In seven runs with 192 or 256 MB and 8 or 32 readers, the node lived. Two to four lists of each run were whole, and the others got 503 or a reply that broke off visibly.

**A wrong guess.** We blamed the size of the pool for [cold finals](cold-reads-exhaust-heap.md), and meant to grant its claims only while the budget has room. But `work` held only two claims, 65 MB, and it holds as much in the runs that live.

**Cost.** None.

**Test.** `EndedCallTest.aJobThatStillWaitsKeepsNothingOfAReaderThatHasGone`.
