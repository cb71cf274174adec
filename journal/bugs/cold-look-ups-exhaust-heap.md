# Look-ups in a large window of the cold store ran a node out of memory

**Found by.** An independent tester, on a real process, who attacked [the fix for other reads](cold-reads-exhaust-heap.md).

**How it showed.** A node with 384 MB of heap and 24 partitions had a window with 600,000 keys of 207 bytes in its store alone. 128 callers looked up events by id, and the node died in 2 to 25 s. So does 0.2.0.

**Cause.** `QueryJobs.compute` and `prepare` claimed no room for the records that they read, and each partition makes four searches of the store at once. A heap dump had 49 arrays of 5 MB, the size of a partition's finals.

**Fix.** A search of the store stops before large finals, and starts again with a claim, as other reads do. That holds for a lone search, a shared one, and a walk back from a repeat.
A shared search makes one claim for all of its look-ups, and goes on while any of their readers stays.
Searches of the disk still claim nothing. A partition makes one at a time, and a node with 192 MB lived through the same load from its disk.

| Heap, time under load | Before | After |
|---|---|---|
| 192 MB, 10 s | not run | 455 found, 30 got 503 |
| 384 MB, 15 s | the node died | 768 found, 2 got 503 |
| 2 GB, 8 s | 94 found, 181 got 503 | 369 found, 23 got 503 |

Each figure is one run, on three busy cores, with a `file:` store.

**Cost.** A search that comes to large finals reads the windows before them again, and once more whenever one is over a quarter larger than any before.
It keeps its claim to its end, so with a slow store, other reads of large cold windows wait longer and may get 503. That was not measured.

**Tests.** `JobsOfManyPartitionsTest.lookUpsInSuchAWindowClaimMemoryToo`, `aSharedSearchKeepsItsClaimForTheLastReaderThatStays` and `aWalkBackFromARepeatClaimsForTheLargeWindowOfTheFirstCopy`.
