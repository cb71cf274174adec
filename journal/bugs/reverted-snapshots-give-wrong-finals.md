# Disks that are reverted to block snapshots can give a wrong final

**[A limit](../../docs/reference/guarantees.md#what-remains-impossible)** for a revert in place that takes the note back too and boots the machine, while nothing that answers knows better.

**How it shows.** Two of a lane's three holders save an event of 1,200 cents while the third is cut off. Both disks are then reverted to earlier block snapshots, and `mark_dir` is unset.
If no other running node has heard of the event, its window is final with 0. One revert with damage to the other copy did the same, and [now waits](one-revert-and-one-damaged-entry-give-final-zero.md).

**Found by.** It is what [the seal](../copied-folders.md) has left of [two-rolled-back-drops-new-events](two-rolled-back-drops-new-events.md),
[only-witness-of-rollback-is-away](only-witness-of-rollback-is-away.md) and [rot-and-backup-lose-event](rot-and-backup-lose-event.md). All are beyond assumption 1 of the guarantees.

**Cause.** A block snapshot brings back the files' change times too. Only something that was not reverted can tell it from a power cut.

**Fix.** We went through all that is not reverted.

| Witness | Verdict |
|---|---|
| Other members | Used. A restarted quorum moves no frontier until most have answered, and the rest are away |
| [A note outside the folder](../copied-folders.md#a-note-outside-the-folder), and `mark_dir` | Used. The note [follows each receipt](unseen-rollback.md) |
| **The machine's memory** | Built (`MemoryNotes`). By default the note lies beside the data, so `zfs rollback` or a merged LVM snapshot takes both back, and needs no boot. The note now has a twin in `/dev/shm` |
| **The ids of the drives** | Built (`Drives`, `DriveStamps`). A snapshot that is restored to a new volume is a copy. We had feared false alarms, but one drive in common will do, a drive without an id says nothing, and the ids are noted every 10 s |
| **The cold store** | Built (`StoredFrontiers`). We had dismissed it as minutes behind, but most snapshots are hours old. A restarted quorum asks it like a member, and stops the lane if it has a later frontier |
| The ids of partitions, logical volumes and file systems | They are in the snapshot |
| The boot id, or the time since the last write | They are the same after a power cut |
| The hypervisor's generation id | Linux does not give it out. Its driver (`drivers/virt/vmgenid.c`) feeds it to the random pool, and sends a `uevent` if it changes while the kernel runs. So nothing shows a change across a boot. On a Firecracker guest that has the device, no file in its two folders in sysfs has the id. No virtual machine was reverted |
| Clients | They need not be there, and their word could stop a sound cluster |

Three real processes had their folders and notes on one ext4 image, which was frozen and copied. They gave a final of 1,200, were killed, and started on the copy.
A loop device has no id, so one was put in its place in sysfs.

| The copy has | 0.2.0 | Now |
|---|---|---|
| another id | final 0 | All wait as copies. After `restore`, the window is `incomplete` |
| the same id, and a cold store has the event | final 0 | The lanes stop. After the loss is accepted, the window is `incomplete`, with its 1,200 |
| the same id, and there is no store | final 0 | All wait as old copies, unless the machine was booted. After `restore`, the window is `incomplete` |

The twin is named after the path and the ctime of an empty file among the notes. So only the very same folder finds it, and no drill beside a cluster condemns that. Deleting the notes still ends the check, as the way back to 0.2.0 needs.
An independent tester of losses showed the price on real processes: a snapshot from before that file was made, as before an upgrade, passed for deleted notes, and a final 1,200 became 0.
So a note folder that has a note and no such file now takes the newest twin of the same path and inode. A first upgrade has no twin, and after the way back to 0.2.0 the folder's serial passes the old twin's, since serials follow the time.
Three real processes on an ext4 image were upgraded from 0.2.0, and reverted to before that. They gave a final 0 without this. Now they wait, and after `restore` the window is `incomplete`. An upgrade, a restart, the way back and a second upgrade waited for nothing.
A snapshot with no note at all, as one of 926ea8bf, still can't be told from deleted notes.
Any user can write to `/dev/shm`, so a folder there is used only if it is the node's user's alone.

**Why no fix is possible for the rest.** Take two runs that are the same up to a moment t, after which the members W are silent. W is one node, or none.

- In the first, the machines of the holders H lose power at t, and come back at T.
- In the second, their storage takes snapshots at t. They save an event that only they and W hear of, stop, are reverted in place by the storage, and come back at T.

From T on, every node that can be heard has the same blocks, drives, clocks and messages in both runs, and a boot id that is new in both. A hypervisor was told of no revert, and the store has no later upload, or does not answer.
So they act alike. The first run has only a power cut and one silent node, so its windows from t to T must become final (Progress), and they have no event. The second gives the same finals.
Only a write outside H and W before each receipt makes the runs differ. That is `mark_dir`, or one more holder, to which the same argument then applies.

For a snapshot of a running machine's memory, the first run has a pause in place of the power cut.
There the `uevent` could tell, on a hypervisor that changes the id. It was not built, for these reasons, which are from reading:

- Java 17 can't open a netlink socket, so each node would need a child such as `udevadm monitor`, or the right to read the kernel's log.
- The resumed node runs before the event arrives, so it would narrow the case, and not close it.
- The id also changes when a machine is resumed from its *latest* snapshot, which loses nothing. So the event could only make the node restart and poll. That tells more only where a member or the store has not gone back, and such a member's gossip stops the lane already.

What is left to gain is a whole cluster that is resumed from memory, with a cold store that knows better. We had no hypervisor to test that on.

**Cost.** Most holders of a lane that all get other drive ids while they are stopped need `adopt`, as after a move with `cp`. Each new seal reads the ids once.
The job that notes a batch makes one more write, to memory, and no receipt waits for it. A twin takes one page until the next boot, and a user has at most 1,000.
When most holders of a lane restart together, it makes two requests of the cold store. If that does not answer, its receipts and finals wait for 3 s.

**Tests.** In `CopiedFoldersTest`, the cases `SNAPSHOT_ON_A_NEW_VOLUME` and `theColdStoreShowsThatEveryMachineHasGoneBack`. `FolderGuardTest`, `DrivesTest`, `MemoryNotesTest`, and `BackupsTest` on real processes.
These show the rest, and are expected to fail: the two `BARE_SNAPSHOT` cases in `CopiedFoldersTest`.
So is `FinalsAfterLossTest.finalsDifferIfALaneGoesBackWhileAllItsWitnessesAreAway`, in which one owner gives a final with no signals, and another one with over a hundred.

## A reading of the last test

An independent tester compared `FinalsAfterLossTest` before and after it got that case. The older cases have lost no assertion. The new one expects a failure only of its reads, and not of the steps that lead to them.
