# One node's restart ran both healthy owners out of heap

**Found by.** An independent tester of the owners.

**How it showed.** Three nodes had heaps of 256 MB and 128 partitions. One was down while 704,000 events were saved. Within 20 s of its start, both others ended with `OutOfMemoryError`.

**Cause.** The returning node asked for a chunk of at least 1 MB of every partition at once. The source began a job for each, which takes four times that, in no budget.
[An earlier fix](snapshot-chunk-outgrows-the-heap.md) had bounded one chunk, and not their number. A digest's set of up to 16 MB was for each partition too.

**Fix.** Both ends are bounded.

- A job that reads a snapshot first claims its memory from a pool that all partitions share, and keeps it until its message is on the link. A digest's set has at most an eighth of that pool, which is the reserve for work.
- The asker shares half of its ceiling for links among the partitions that still need chunks (`ChunkShares`). A chunk may now end within a page.

A limit on the number of open requests was the other choice. It was not built, since thousands of idle partitions would then wait for each other's round trips.
A hot partition does not give its snapshot up as too slow while its share is still going to grow.

**Test.** `JobsOfManyPartitionsTest.theChunksOfAllPartitionsFitInOneLink` and `aSourceBeginsOnlyTheChunksThatItHasRoomFor`; `SnapshotChunksTest.aPageThatIsLargerThanAChunkComesInParts`.

**Cost.** With many partitions and a small heap, a catch-up takes more round trips, and a source decodes a page once for each part of it. No format has changed.
