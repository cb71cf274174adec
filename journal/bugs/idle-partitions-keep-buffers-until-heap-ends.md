# Each partition kept the buffers of its largest batch

**Found by.** An independent tester of the owners.

**How it showed.** One node had a heap of 256 MB and 1,024 partitions. Each request had 1,100 events of one merchant. It ended with `OutOfMemoryError` after about 650 requests, while its budget showed 40 MB.

**Cause.** A shard decodes events into columns that it uses again. Those, and the arrays of its `Intake`, stayed at their largest size for ever, in no budget: about 400 KB for each partition.

**Fix.** After a delivery, a shard drops them if they take more than its even share of half the reserve for work. A lane's `EntryCutter` had the same mistake, and keeps at most 256 KB.

**Test.** `LargeBatchesTest.partitionsDoNotKeepTheBuffersOfTheirLargestBatch`.

**Cost.** A shard whose batches are larger than its share allocates for each. With few partitions or a large heap, none does.
