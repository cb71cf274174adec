# The walk over lost windows passed the copy that counts

**How it showed.** An event was saved at 0.26 s, 4 s and 60.6 s, and windows between the last two were lost. Its look-up gave 410 `lost` for good, though the first copy's window was final and served.

**Found by.** A tester who attacked the fix of walk-back-stops-at-lost-windows, on real processes.

**Cause.** Beyond a gap, a job leaves out copies that are over two horizons before the earliest known one. The same job found the repeat that linked the first copy, but those windows were not read again.

**Fix.** They are, whenever such a job has found an earlier repeat (`EventAnswers.WalkBack.goOn`).

**Test.** `LookUpsTest.aCopyThatARepeatBeyondLostWindowsLinksIsFound`.

**Cost.** Beyond a gap, a walk may read windows twice.
