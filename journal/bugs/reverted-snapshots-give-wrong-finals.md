# Disks that are reverted to block snapshots can give a wrong final

**How it shows.** Two of a lane's three holders save an event of 1,200 cents while the third is cut off. Both disks are then reverted to earlier block snapshots, and `mark_dir` is unset.
If no other running node has heard of the event, its window is final with 0. The same happens if one disk is reverted, and the event's bytes are damaged on the other.
It was also seen on three real nodes whose folders were copied and adopted, and which later started on the untouched originals.

**Found by.** It is what [the seal](../copied-folders.md) has left of [two-rolled-back-drops-new-events](two-rolled-back-drops-new-events.md),
[only-witness-of-rollback-is-away](only-witness-of-rollback-is-away.md) and [rot-and-backup-lose-event](rot-and-backup-lose-event.md). All are beyond assumption 1 of the guarantees.

**Cause.** A block snapshot brings back the files' change times too. So every node that can be heard has the very disk that it would have if the event had never been sent, and then finals must go on.

**Fix.** Only something that was not reverted can tell the two cases apart. By default that is [a note outside the folder](../copied-folders.md#a-note-outside-the-folder), and `adopt` marks an original that it can see.
The note [follows each receipt](unseen-rollback.md). If it goes back too, only `mark_dir` helps. [The guarantees](../../docs/reference/guarantees.md#what-remains-impossible) say so.

We looked again for a default that would catch the rest:

| Witness | Verdict |
|---|---|
| Other members | Used. A restarted quorum now [hears most of them first](given-up-folders-save-events.md). In the failing cases none that answers knows, and waiting for the last breaks Progress |
| The time since the last write, or a new boot id | The same after a power cut |
| The hypervisor's generation id, or the volume's serial number | Not built or tried. Neither need change when a volume is reverted in place, and a false alarm on most machines stops the cluster. They might catch a restore to new volumes |
| The generation id, looked at again | Linux uses it to seed its random numbers, and a proposal on QEMU's list calls it unfit to show to programs. We had no virtual machine to try it on |
| The cold store | It is unset by default, and minutes behind |

**Tests.** `CopiedFoldersTest.adoptedNodesThatStartOnTheirOriginalsGiveNoFinalZeros`, `FolderGuardTest`, and `BackupsTest` on real processes.
These revert whole machines, and are expected to fail: the two `BARE_SNAPSHOT` cases in `CopiedFoldersTest`, and `JournalDamageTest.norToSuchASnapshotWithoutMarkDir`.
