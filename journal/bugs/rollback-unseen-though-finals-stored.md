# A rollback went unnoticed though other disks had finals that proved it

**How it showed.** On six nodes, a lane's three holders were backed up, and 20 events were saved and became final. All nodes stopped within 10 s of the backup, and the holders were restored, which is beyond the assumptions.
Every member answered the poll, and the lane went on. For good, some owners had the final 0 and others 1,200.

**Found by.** A tester who attacked the fix of [rolled-back-lane-commits-before-it-stops](rolled-back-lane-commits-before-it-stops.md), on real processes.

**Cause.** A node that does not hold the lane answered from `SeenEntries`, which is saved only every 10 s. Its stored finals proved that every lane had come further, but nobody held them against the lane.

**Fix.** An answer to `EvidencePoll` also says where the node's newest stored final ends. If the lane counted before that, and the elected log's last frontier is earlier, the lane stops as for a missing entry.
Nodes also gossip how far the finals reached that they found at their start. Otherwise `--accept-loss` would not know that those windows had been final, and restored owners would compute them again.

**Test.** `LostEntriesTest.storedFinalsStopALaneWhoseHoldersAllWentBack`. Without the fix, owners give the final 0.

**Cost.** The peer format changes: a gossip message, and one that names entries, have 8 more bytes.

**What it leaves.** A final that was given but had not reached a disk when all stopped proves nothing. Finals are asked for only in the poll, so those of [a node that is away](only-witness-of-rollback-is-away.md) then are never held against the lane.
