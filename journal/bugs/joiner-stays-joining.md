# A joining node whose lane had lost its holders was made active, and all finals stopped

**Found by.** An independent tester of the known issues, at a7b1cbc49. [The known issue](joiner-loses-most-holders.md) had said that such a node stops nothing.

**How it showed.** A sixth node was paused just after its lane's first commit. The lane's two other holders died 20 s apart, and were removed. The node woke, and was `active` at once. Finals then stood still, also after a restart of all. `recover lost` ended that, and called four minutes incomplete that lacked nothing.

**Cause.** The activation rested on the node's own word that it led its lane. A leader that has slept says so until it steps down. And nothing ordered the activation against a removal that was proposed at the same time.

**Fix.**

- A quorum of the lane's holders must each say that they vote, and none of that quorum may be leaving (`MemberChangeDriver.runsOwnLane`).
- The proposal names those holders, and the layout rejects it once one has begun to leave (`ChangeRules`). The accepted history leaves the names out, so clients of earlier releases read it as before.
- The node then joins by itself, since [its home gives the lane new holders](../joining-lanes.md). That also restarts the finals of a cluster in which 0.4.0 has activated such a node. No loss is recorded, and no window is incomplete.

**Cost.** Lane entries have version 4, for the new form of the proposal. While a node joins, its holders are surveyed once a second too.

**Test.** `LaneReseatingTest`, `ActivationTest` and `model/join.pml`. On real processes, the node was active and ready 5 s after it woke, and finals were not behind.

## A second reading

An independent tester ran each of these once on real processes, under load, and compared the receipts with the logs. All held:

- The removed holders were only paused, and woke together with the joining node. Once that had saved events, its folder was replaced by a backup from when it was joining.
- Two more disks were lost while the reseating waited, and that loss was accepted.
- Nodes were added and removed during power cuts, pauses and cuts.
- A gateway and a Java client of 0.4.0 sent events while two nodes were added, one was killed and one was removed.

It found three bugs, each a copy that the reseating had not asked: [the cold store's](reseated-lane-never-uploads.md), [a removed folder's](audit-blames-a-reseated-lane.md) and [a gone member's](reseating-skips-a-gone-member.md).
By reading, no relay follows a lane before its activation, and an entry whose frontier is before the lane counted has no event or statement. So step 21 may ignore those.

The tests that replace `aNodeThatHasLostBothSaysSo` are as strict. Its story must now end with an active node, and its sentence is still required where the node stays joining.

Not tried: two processes of the joining node at once, and a member that answers with an empty disk and later gets its old one back.
