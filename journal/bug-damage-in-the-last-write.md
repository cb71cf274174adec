# Damage to the journal's last write passed for a tear

**How it showed.** Two saved events shared the last write of both their holders, and a different one was damaged on each. The lane went on without the second.
And when one event was damaged on both holders after a kill, its window was final with 0, and the audit passed.

**Cause.** A fault counted as damage only if a later write followed it, or if `lanes/synced` lay beyond it, and that mark moved only every 4 KB.
All from the fault on was then cut off, without a copy.

**Fix.**
- The mark is written after every sync, before anything is acknowledged, with the end of each lane's log. After a kill, a start so knows what it has lost,
  even if the segment was cut short. Finals wait, status says why, and the audit fails.
- After a power cut the mark may be behind. Sound entries after the fault are then kept in `*.torn`, and taken back once another holder has given the broken ones.

At first the mark's ends were used only if it lay beyond the last readable record. After a kill during a write it does not, so a lane whose last header was destroyed
went unnoticed if that write had nothing of it. The mark now counts for every lane without a later record (`JournalTest.aMarkThatLagsByOneWriteStillShowsWhichEntryIsLost`).

**What is left.** If the power fails, the mark is lost, and the same entry of the last write is damaged on all that have it, the lane goes on without it.
Those disks hold the very bytes that a power cut during that write leaves, when nobody had a receipt and the lane must go on. No start can tell the two apart.
Only a second sync before each receipt would, which doubles the disk's part of every receipt, for a case of two disks damaged at once. That was not done.
A lane's last entry is also not noticed if its header is destroyed, and so is the mark, or a power cut has left that behind.

**Test.** `JournalDamageTest.damageToTwoDifferentEntriesOfTheLastWriteLosesNeither` and `finalsWaitIfTheLastWriteBeforeAKillIsLostOnAllThatHadIt`,
and `IncompleteFoldersTest.anEntryThatMayHaveHadAReceiptAndThatNoHolderCanReadIsDamage`.

**Cost.** One small write, without a sync, for each batch. The folder's format changes. A start after a torn write may copy the segment, and goes on without the copy if there is no room.
