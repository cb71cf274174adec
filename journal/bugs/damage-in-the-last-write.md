# Damage to the journal's last write passed for a tear

**How it showed.** Two saved events shared the last write of both their holders, and a different one was damaged on each. The lane went on without the second.
And when one event was damaged on both holders after a kill, its window was final with 0, and the audit passed.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** A fault counted as damage only if a later write followed it, or if `lanes/synced` lay beyond it, and that mark moved only every 4 KB.
All from the fault on was then cut off, without a copy.

**Fix.**
- The mark is written after every sync, before anything is acknowledged, with the end of each lane's log. After a kill, a start so knows what it has lost,
  even if the segment was cut short. Finals wait, status says why, and the audit fails.
- After a power cut the mark may be behind. Sound entries after the fault are then kept in `*.torn`, and taken back once another holder has given the broken ones.

At first the mark's ends were used only if it lay beyond the last readable record. After a kill during a write it does not, so a lane whose last header was destroyed
went unnoticed if that write had nothing of it. The mark now counts for every lane without a later record (`JournalTest.aMarkThatLagsByOneWriteStillShowsWhichEntryIsLost`).

At first a power cut could still take the mark. It is [now synced](rot-in-last-write-loses-event.md) after a write with events.

At first a lane's last entry was not noticed to be lost if the mark was destroyed as well. That now [counts as a lost disk](../copied-folders.md#two-more-ways-to-lose-without-a-word).

**Test.** `JournalDamageTest.damageToTwoDifferentEntriesOfTheLastWriteLosesNeither` and `finalsWaitIfTheLastWriteBeforeAKillIsLostOnAllThatHadIt`,
and `IncompleteFoldersTest.anEntryThatMayHaveHadAReceiptAndThatNoHolderCanReadIsDamage`.

**Cost.** One small write, without a sync, for each batch. The folder's format changes. A start after a torn write may copy the segment, and goes on without the copy if there is no room.
