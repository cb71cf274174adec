# One unreadable segment kept a starting node from computing its other partitions

**How it showed.** A node restarted while a closed segment of the last two horizons could not be read. It gave finals for no partition of that column for as long as the error lasted.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** `ShardRecovery` was repeated for ever, and the other shards of its group waited for it.

**Fix.** Once [the read has been given up](whole-though-a-chunk-is-unreadable.md), the shard starts empty and fetches its two horizons, as after damage.
It does so even if the file can't be replaced, as on a full disk.

**Test.** `HarmedHistoryTest.aClosedSegmentThatCannotBeReadAtAStartStopsNoPartition` fails without the fix.

**Cost.** Nothing new. The column's partitions still wait for the 10 s in which the error may pass.
