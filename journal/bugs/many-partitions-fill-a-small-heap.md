# Thousands of partitions filled a small heap

**Found by.** Trying [an old doubt](../suspects/memory.md) on a real process.

**How it showed.** One node had `partitions=4096`. With a heap of 128 MB it started, and ended with an `OutOfMemoryError` at its first large requests. With 256 MB it stopped answering in a stall, for the 160 s that we waited.

**Cause.** A partition takes about 27 KB before its first event, which no spill frees. So the idle node held 120 MB, and its budget allowed 156 MB more.

**Fix.** The budget is made from the heap less 32 KB for each partition. A process whose partitions would take over 55% of its heap refuses to start, and names a heap that will do.
The same run with 256 MB now lives through the stall, a kill and a start, and counts all 104,566 events that it saved.

Charging each shard to the budget's `state` was rejected on paper: with a small `memory_mb`, that would always be full.

**Tests.** `ServerHostTest.whatPartitionsTakeWithoutAnyEventIsNotInTheBudget` and `aHeapThatItsPartitionsWouldFillIsRefused`. They check the arithmetic, and start no process.

**Cost.** Such a node spills and refuses events sooner. One that computes 4,096 partitions no longer starts with under 233 MB.

**Not covered.** The partitions of a stand-in are not counted. Those that a node gets because the cluster shrinks [now are](late-partitions-and-frames-outside-the-budget.md).
