# Many lists of one large window ran an owner out of heap

**How it showed.** On a node with a heap of 256 MB, 300 connections asked for the list of a final window of 23 MB, and read nothing. The node ended with an `OutOfMemoryError` within 6 s, twice in two runs. A token that may only read can do that. Unread streams and unread receipts did no harm.

**Found by.** Trying an old doubt, whether unread replies can exhaust a small heap, on a real process.

**Cause.** It was not the replies, which are charged. A heap dump showed 53 MB of answers on their way from the partitions to the node's loop. A job that read stored finals claimed no memory, since it learns their size only from the disk.
Each partition ran eight such jobs of a token, and let 4 MB more wait for the loop, whatever the heap.

**Fix.** Such a job first learns the size. If that is more than a short job may have, the question starts again with a claim, which lasts until the node's loop has taken the answer. What may wait for that loop follows the budget too.

**Test.** `CostlyReadsTest.readsOfALargeStoredWindowMakeTheirAnswersOneAtATimeWithinTheBudget`, for lists, pages and streams. The real node now lives, and gives the whole list afterwards.

**Cost.** A large stored answer takes a second look at its record, and is its token's one long read in that partition. That was not timed.
On two cores of an overloaded machine, the node accepted new connections only slowly for the 45 s and more that the flood took.
