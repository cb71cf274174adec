# `members list` counted a node whose disk hangs

**How it showed.** The disk of one of three nodes hung. The list still counted that node as a voter in 3 lanes, and said "No single failure would stall finals."
Stopping another node then stalled them. `tidemark_lane_votes` and `tidemark_partition_owned` counted it too, so the alerts that sum them stayed silent. With two hung disks the list named no stall.

**Found by.** A tester who attacked what `members list` says, on real processes whose syncs were made to hang.

**Cause.** A copy was reported as voting if it had caught up. That stays true while the node [drops every lane message](../disks-in-trouble.md#a-stalled-node-goes-deaf).

**Fix.** While its disk hangs, a node reports no vote and no partition (`Node.copies`), as befits one that counts as away. The list, the metrics and `caught_up` in the status all come from that report. No protocol goes by those two fields.

**Test.** `DiskTroubleTest.aNodeWhoseDiskHangsIsCountedNeitherAsAVoterNorAsAnOwner`.

**Cost.** None in speed or formats. Such a node may still count finals from other nodes' copies of the lanes, without storing them. The list does not rely on that, so for partitions it errs on the side of warning.
