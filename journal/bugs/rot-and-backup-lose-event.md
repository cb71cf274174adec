# Rot on one holder and a restored backup on the other lost a saved event

**How it showed.** An event was saved on two holders, and the power failed before either had written that it was committed. Its bytes were then damaged on one, and the other was restored from a backup.
All three started, and the window was final with 0 instead of 1,200.

**Found by.** Not recorded. It is among [the suspects](../suspects/disks.md).

**Cause.** A damaged entry is given up once both other holders say that they lack it. The restored one said so too, and nothing showed that it had gone back.

**Fix.** Once a second, and in each checkpoint, a holder notes in its journal the last committed entry that each other holder has reported as synced. A committed entry is never dropped
without an accepted loss, which resets the notes. So a holder whose log ends before its note has lost entries. Its word then counts as little as an emptied holder's: finals wait,
status names the entry, and the audit fails. One lost disk can't bring that about. The model has no damaged journals, and was not changed.

**Test.** `JournalDamageTest.finalsWaitIfAnEventRotsOnOneHolderAndTheOtherIsRestored`, with the leader damaged and with the follower. Both gave 0 without the fix.

**Cost.** Two records of 46 bytes a second for each lane that a node holds. The folder's format changes, and `ENTRY` of `LANE_TAIL` has one more field.

**What that left.** A backup that is newer than the last note was not seen to be one. The disks then hold just what one lost disk leaves if the entry never left its leader,
and then the lane must go on (`UnreadableLogsTest.aDamagedEntryThatNoOtherHolderEverHadIsGivenUp`). We thought that telling the two apart needed another round trip before each receipt.

**Second fix.** It needs none, since [the file system shows a copy](../copied-folders.md), and `mark_dir` a block snapshot. The restored holder is then blank, and its lack of the entry counts for nothing.
`JournalDamageTest.anEventThatRotsIsNotSilentlyLostToABackupFromTheMomentBeforeIt` follows both through an accepted loss to new finals.
