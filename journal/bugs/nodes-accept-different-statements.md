# The simulator demanded a new member that a restore had rightly lost

**Found by.** The simulation, with seed 5300696 at cd934839. It was the only failure in 2,000 new seeds.

**How it showed.** `MEMBERS_AGREE` failed: a node accepted a statement in the place where the world's list had the addition of a node.

**Cause.** The fault was the simulator's. The cluster had accepted a loss, and later added a node. 200 ms after that, all three older members were restored from backups without the addition.
The new node had saved the cluster's identity 35 ms earlier, but had not yet got the record of the loss. So the others took none of its changes, as they must not: [such a disk may have a lost one](lost-disk-brings-back-members.md).
They went on with the members of their backups, as [the manual says](../../docs/reference/recovery.md), and agreed among themselves. The new node had saved no event, and never became ready.

The world has one list of members, so a disaster that spares no node draws only backups with the present members. It took any joining node with a file on its disk as spared.
The first guesses, two commands at once and the earlier loss of all disks, had no part in it but for that record.

**Fix.** A joining node that lacks a record spares nothing either. The seed then passes with the same engine.
This needed no change to a check. The same commit loosens `MEMBERS_AGREE` for [another seed](loss-marks-windows-that-a-survivor-served.md).

**Test.** `JoinerInRestoreTest` restores the members beside a joining node with the record and without it. It requires that the simulator foresees both outcomes, and that finals flow once the loss is accepted.
