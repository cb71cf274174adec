# A snapshot never caught up with a hot partition

**How it showed.** On 30 machines, the busiest owner took 407 s to get ready after a power cut of 10 s. It got there only because the load had ended.

**Found by.** A long run with faults. The node's counters show 6.6 MB a second copied, while its partitions got about 9.

**Cause.** A snapshot ends when it has all that its source has. It uses one connection across an ocean, and makes, sends and takes one chunk at a time. Chunks grew to their limit of 32 MB, and nothing noticed that this was still too slow.
The simulator's links have no limit of their own, so it could not show that.

**Fix.** After two large chunks in a row that are under twice what the source got meanwhile, the owner keeps what it has, and reads the rest from the lanes. Their holders are many, and in its own hub.
On 30 machines, hot owners then gave up four snapshots, but only after 32 to 47 s. By then each copy was too old to keep, so they skipped ahead and replayed two horizons.

Not built: several chunks on their way at once, which would still end at one connection's speed; and starting at the present without a snapshot, which is free, but gives no finals for two horizons, and so needs a new meaning of *ready*.

A seed showed a related waste. Two owners that had been working off a full queue for 12 s threw it away for a snapshot. [A full queue now counts as overload](hot-owners-fall-one-by-one.md) too.

**Test.** `SnapshotTest.aCopyThatCannotKeepUpWithItsPartitionGivesWayToTheLanes`.
