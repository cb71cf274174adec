# A pipe that woke from a suspension took another run for its own repeat

**Found by.** An independent tester of [the fix for suspended pipes](suspended-pipe-loses-its-prefix.md), on real processes.

**How it showed.** A pipe was suspended for four horizons. A second one with its `--id-prefix` then sent other rows, of which only the first was equal to the first pipe's. Both said "Saved 3 of 3" and exited with 0, and the finals had 62 cents of 362. It showed in 2 of 2 runs, and not with another first row.

**Cause.** A repeat of rows without times needs `--sent`, but a run's notes did not say whether it had that. So the woken pipe guessed from the first row alone.

**Fix.** The notes say so now.

**Cost.** None.

**Test.** `PrefixClaimTest.itStopsIfAnotherRunHasItsPrefixNowThoughThatBeganWithAnEqualRow`.
