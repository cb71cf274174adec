# A cluster that has grown computes on few of its nodes

**Open.** No answer is wrong.

**How it showed.** A cluster with default settings that has grown from 6 nodes to 400 computes keys on 24 of them, each with 12.5% of all events. Founded at 400, its busiest would have 1.5%.

**Found by.** Applying the changes to a `Layout`.

**Cause.** The number of partitions is fixed at the founding, and is 8 unless `partitions` says more.

**Fix.** Not built. [Splitting partitions](../splitting-partitions.md) has the design. A cluster that is founded with enough partitions does not have the fault.
[A partition can use all of its node's cores](../threads-in-a-partition.md#growth), and at 36 nodes the busiest computes 1.5 times what it would if founded so.

**Test.** `GrownClusterTest.itsBusiestOwnerComputesAtMostTwiceAsMuch`, which is expected to fail.
