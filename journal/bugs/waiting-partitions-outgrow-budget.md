# Partitions whose events waited each grew to the whole budget

**How it showed.** One node with `memory_mb=128` and 512 MB of heap was sent the events of [preview-of-long-window-exhausts-heap](preview-of-long-window-exhausts-heap.md), ten times as many and without a pause.
Its heap crept up to 330 MB. Once [ids took more room](long-horizon-halts-partition.md), a preview opened on top of that, and it ran out of memory at about 65 million events.

**Found by.** A run of [preview-of-long-window-exhausts-heap](preview-of-long-window-exhausts-heap.md) with ten times its input. Who ran it is not recorded.

**Cause.** A shard learnt what the node's other partitions hold only with a delivery, and deliveries wait in order. So while events waited, its figure was old, and it stopped only when it alone had outgrown the node's budget.

**Fix.** The figure no longer waits behind events, and is renewed at each report of a shard whose events wait (`ShardHandle`). The same run then passed, with at most 272 MB in the same samples.

**Test.** `OwnerMemoryTest.partitionsWhoseEventsWaitStopGrowingTogether`: eight partitions with a budget of 16 MB and a hung disk held 231 MB, and now hold 100.

**Cost.** The node's loop adds up its shards once more for each such report.

**What is left.** Each partition may still grow by 4 MB between two reports, for about three reports, before it stops.
