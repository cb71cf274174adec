# Lists of a large window left a small node deaf after their readers had gone

It was what was left of [a crash](lists-of-a-large-window-exhaust-heap.md). Nothing was lost or wrong.

**Found by.** An independent tester of that fix, on a real process and a busy machine.

**How it showed.** With a heap of 256 MB, 300 connections asked for a list of 23 MB, and closed after 3 s. The next receipt on a new connection came after 14, 20, 52 and over 60 s on busy cores, and after 8 s on idle ones.

**Cause.** Any read of a stored window, even for one key, first reads its record, with up to 8 MB of finals, and most unpack those. That made garbage of seven times their size, for which nothing was claimed, in every partition at once.
A recording showed 48 GB of it, and 30 s of pauses, within a minute: each large array began a collection.

We had guessed that the node's loop was too busy to look at its sockets. But it used under a tenth of a core, and was hardly ever in `epoll_wait` or at a lock of Java's. So it waited inside the JVM, probably for memory, behind the workers' collections. That last step was not shown.

**Fix.** `Archive` says what a record will take before it reads it, by the file's index, and again before it unpacks finals or loads a part. A job that has less stops, and starts again with a claim.
Short jobs claim from a pool of their own, so that no read of a key waits for a long search. The claim ends on the node's loop, so that loop runs between two such reads.
This covers keys, totals, lists, pages, streams, digests, the busiest keys, pairs and events. A stream of finals that are in parts now claims its answer too.

| Tried | Outcome |
|---|---|
| The size from `StoredWindow.finalsBytes` | Not built. It is known only after three copies of the record, and is far too small for keys with a common prefix |
| A job that is made first, and then waits for its claim | It passed all tests, but was wrong by reading: a job that has not begun does not keep its pages from being used again |
| A claim that ends on the partition's loop | Lists: 0.3 and 0.4 s. But one of four floods of reads of one key still took 9.4 s |
| **A claim that ends on the node's loop** | On busy cores, at most 0.4 s in five floods of reads of one key. In three of lists the node answered within 0.1 s, but refused events as `overloaded` for up to 1.3 s |

**Test.** `CostlyReadsTest.noReadTakesALargeWindowFromTheDiskBeforeItHasClaimedRoom`.

**Cost.** Each stored window takes one more look at the index in memory. A read of a large one starts twice, and with a small heap such reads run one at a time in the whole node. That was not timed.

**Not covered.** Searches for an id and views still read records without a claim. [Reads of the cold store did too.](cold-reads-exhaust-heap.md) 300 look-ups in the same window delayed no receipt.
