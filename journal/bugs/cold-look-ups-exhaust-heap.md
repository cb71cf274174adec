# Look-ups in a large window of the cold store can run a node out of memory

**Open.** No fix was tried.

**Found by.** An independent tester, on a real process, who attacked [the fix for other reads](cold-reads-exhaust-heap.md).

**How it shows.** A node with 384 MB of heap and 24 partitions has a window with 600,000 keys of 207 bytes in its store alone. 128 callers look up events by id, and the node dies in 2 to 25 s. So does 0.2.0. From the disk it lives.

**Cause, by reading.** `QueryJobs.compute` and `prepare` claim no room for the records that they read. A partition makes one search of its disk at a time, but four of the store.

**Not tried yet.** Stopping a search to claim, as other reads do. A shared search would then start again for all of its look-ups, and hold the claim through two horizons of requests.

**Test.** `JobsOfManyPartitionsTest.lookUpsInSuchAWindowClaimMemoryToo` is expected to fail.
