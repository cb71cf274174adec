# After an accepted loss, a key whose event was lost was a final zero if its window was still open

**How it showed.** Three nodes, `window=60s`. One is cut off. The others save a key's only event, lose their disks, and are started empty within that minute.
After `--accept-loss`, all owners gave that key a final count of 0 and a final empty list of events. The contract promises 503.

**Found by.** A tester who attacked the fix of [last-finals-change-after-loss](last-finals-change-after-loss.md), on real processes.

**Cause.** The doubtful windows ended where the withheld ones do: with the last window that could have been final when the disks were lost. But lost events also lie in the windows that were still open.

**Fix.** They now end after the last window that a lost event can lie in (`ForcedChange.windowsOf`). That is the window of the time of the loss plus `2.5 * max_uncertainty`:
once for the forcer's clock, once for the clock that took the event, and a half from its `earliest` to its midpoint.

**Test.** `GoneDisksTest.aKeyWhoseEventIsLostIsNoZeroInAWindowThatWasStillOpen`, for the open window and for a later one that a wide stamp lies in.
`aVoterThatWasCutOffDoesNotVouchForWhatWasSavedMeanwhile` demanded a zero one second after the new starts, where a lost stamp may lie. It now demands it of the first window after the doubtful ones.

**Cost.** In those windows too, a key without events gives 503 for good: two or three more at the default settings. New events count there as usual. No format changes.
