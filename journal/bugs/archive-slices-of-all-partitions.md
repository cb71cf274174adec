# Every partition could read 8 MB at once to store a window

**Found by.** An independent tester of the owners, by reading.

**How it showed.** Only in a test. A real node with a heap of 256 MB and 96 partitions lived through the end of a stall with about 7 MB in each.

**Cause.** A shard that is behind writes a window in slices of 8 MB, which it first reads into memory. When a stall ends, all shards do that, and nothing bounded the sum.

**Fix.** A slice ends at the shard's even share of half the ceiling for work, between 200 KB and 8 MB.

**Test.** `LargeBatchesTest.aLargeWindowIsStoredInSlicesOfItsPartitionsShare`.

**Cost.** With many partitions and a small heap, a large window takes more writes.
