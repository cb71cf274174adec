# Damage to the last write before a power cut lost a saved event

**How it showed.** An event was saved on two holders while the third was cut off, and the power failed before either wrote again. The entry was then damaged on both,
or the journal's last sector was destroyed on one and the other disk was emptied. All three started, and the window was final with 0 instead of 1,200.

**Found by.** The promise check of b356b388, with a reproduction on its code.

**Cause.** Only the mark in `lanes/synced` tells damage to the last write from a tear. [It is written before each receipt](damage-in-the-last-write.md), which covers a kill, but it was not synced, so a power cut took it.
The disks then held the very bytes that a power cut during that write leaves, when nobody had a receipt and the lane must go on.

**Fix.** After a write with events, the mark is synced too, before anything is acknowledged. A start then knows what it has lost, just as after a kill: finals wait, status says why, and the audit fails.
The two syncs can't run side by side, since a mark that is ahead of a torn write would stop a lane after an ordinary power cut.

**Test.** In `JournalDamageTest`, `theLastWriteBeforeAPowerCutIsNotSilentlyLostIfDamagedOnAllThatHadIt` and `finalsWaitIfThePowerFailsAndTheLastSectorAndTheOtherDiskAreLost`. All gave 0 without the fix.

**Cost.** A write with events takes two syncs in place of one, on each holder. So a receipt waits for one more sync. Writes without events are as before.
Six local nodes on four cores and one shared disk, at 10,000 events a second, gave median receipts of 17.1 and 18.4 ms before, and 22.2 and 17.1 ms after. So two runs of 20 s each could not tell it from noise. A disk that syncs slowly will show it.
