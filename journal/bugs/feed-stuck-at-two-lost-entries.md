# After two losses in a row, some owners never gave finals again

**How it showed.** Every node was ready, but one column's owners waited for one lane without end.

**Found by.** The simulated disasters: one of 1,000 seeds.

**Cause.** Two records had each left a lost entry at the start of that lane. A feed that began before them stepped over the first, took the second for a gap that another holder could fill, and ended. So did the feed of every holder.

**Fix.** `LaneFeed.startAt` steps over all of them.

**Test.** `FinalsAfterLossTest.aReplayStepsOverTheLostEntriesOfTwoRecordsInARow`.
