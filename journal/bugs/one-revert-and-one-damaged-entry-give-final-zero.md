# One revert and one damaged entry gave a final 0

**Found by.** An independent tester of the known limits, on real processes with ext4 images.

**How it showed.** Two of three nodes saved 1,200 and lost power. One disk was reverted by under a second, and one byte of the event was changed on the other. All became whole, and the window was final with 0.

**Cause.** A damaged entry was given up once the other holders said that they lacked it. The reverted one said so too.
We had [called that a limit](rot-and-backup-lose-event.md), since an entry that never left its leader leaves the same bytes. But that only shows that the two cases must be treated alike. Both can wait.

**Fix.** Each answer says whether its disk is proven: it has a mark in `mark_dir`, or has caught up since its machine was booted (`CaughtUpNote`). `SetAsideTail` keeps waiting if all of these hold:

- The fault lies in what this node is known to have synced, so it is no torn write.
- Some entry from there on has events, or its header can't be read.
- The unproven holders would have made a quorum with this one.

The lane then waits until another holder has gone past the entry, or `recover` marks that time incomplete. The model has no damaged journals, and no step of the protocol has changed, so it is as it was.

| Option | |
|---|---|
| Mark the time incomplete without an operator | It would accept a loss while the disk that has the event may yet be put back |
| Wait for every synced entry | An idle lane's last entry would stop finals, though it has no event |
| Wait only if the header shows events | A bad sector takes the header too |
| Trust only a process that has caught up itself | Built first. Clause 157 of the check kills all nodes under load and flips a journal's last byte, which would then have needed an operator now and then |
| Take any twin of the note in memory as proof | The first start after a boot makes one, so a second start would end the wait |

**What is left.** No receipt waits for the note in memory. So a node that dies before it has noted its last write, and is reverted to just before that without a boot, still counts as proven.

**Cost.** Without `mark_dir`, an operator is needed if a journal's newest entries are damaged or cut off, no other disk has them, and enough other holders' machines have been booted. A new container counts as a boot. A power cut alone, or damage alone, needs none. A fetched entry has one more field.

**Tests.** `JournalDamageTest.norToSuchASnapshotWithoutMarkDir` was expected to fail, and now has three cases.
`UnreadableLogsTest.aDamagedEntryThatNoOtherHolderEverHadIsGivenUp` required the lane to go on with the very bytes of this bug. It now requires that with `mark_dir`, with holders that ran on or were only killed, and otherwise after the operator's word.

## A second reading

Three real nodes lost power together ten times under load, with sectors left out of their last journal writes, and without their notes in memory. In three rounds one node was cut off first, and in two the power failed again just after the start. They always became whole by themselves, and each window's final had at least its saved events.
The changed test is as strict as a right system allows: its old story has the bytes of this bug, and the three cases with a proof still need no operator.
