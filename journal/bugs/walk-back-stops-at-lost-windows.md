# A look-up gave 503 for an intact event that was sent again after a loss

**How it showed.** An event was saved, windows after it were lost, and it was then sent again. After `--accept-loss` its look-up gave 503 on every try, though its window was final and served.

**Found by.** The simulator, seed 9600285.

**Cause.** The look-up named the newest copy, which was a repeat, and read the archive backwards to the one that counts. That walk failed at the first gap.
[An earlier fix](look-up-503-beside-lost-windows.md) had taught only the search for a copy to go round gaps.

**Fix.** The walk steps over gaps (`EventAnswers.WalkBack`). After one, it takes a copy only if that is at most two horizons before where the chain is known to reach, since no copy between the two can count.
If it finds none, it gives 503 for the gap, as before.

**Tests.** `LookUpsTest.aRepeatLeadsAcrossLostWindowsToTheCopyThatCounts`, and `aCopyThatCountsInLostWindowsIsNotTakenForAnEarlierOne` for the limit.

**Cost.** A walk is not remembered beyond a gap, so the next look-up goes on from the gap at best. One that comes to removed windows beyond a gap gives 503, as before, and not 410.
