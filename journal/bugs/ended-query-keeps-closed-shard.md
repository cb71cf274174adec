# An answered query kept a closed shard on the heap, and a catch-up ran out of memory

**How it showed.** Five real processes with `-Xmx512m` shared three cores, and took about 57,000 events a second. Two lost their disks, and the loss was accepted after a stall of over a minute.
In the catch-up, three nodes ended with `OutOfMemoryError` in one run, and one in another.

**Found by.** A heap dump of the second run. Of its 488 MB, 122 were held through `DigestCheck`. The node's partitions had started again shortly before, since they were far behind.

**Cause.** The check keeps each cursor's last call, for up to ten minutes. The call led to its query, and that to the closed shard's pages and ids, which are in no budget.

**Fix.** An owner's call drops the query when it is answered or cancelled. In one further run all five nodes lasted, no window counted fewer events than had receipts, and the audit passed.

**Test.** `EndedCallTest`.

**What is left** belongs to [stall-preview-runs-out-of-heap](stall-preview-runs-out-of-heap.md). With `-Xmx256m` and this fix, three nodes still ended.

- Their `RowMerge`s held 11, 17 and 56 MB in buffers, one for each partition, which never shrink. The likely reason is that a salvaged entry has a megabyte of a single partition.
- Some 20 to 40 MB of events waited for their shards.
- In a run before the fix in which no disk was lost, one node ended during the stall itself, with 120 MB of pages and 60 MB of ids against a budget of 97.
