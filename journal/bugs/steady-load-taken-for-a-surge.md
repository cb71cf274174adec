# A new owner took a steady load for a surge

In a [surge](../steering-by-the-wait.md#the-onset), one owner that waits may slow all producers. `Surge` began its usual rate at 0, so any load over 8 MB a second was a surge for the first 1.4 s of newly opened feeds.
That is just when a restarted owner or a stand-in is slow, and should slow nobody.

**Found by.** Reading. A trace of 12 simulated nodes then showed over twice the usual rate at six owners, under a steady load. We did not measure how many events that refused.
It also showed that the step which ends a stall brings few bytes, since its events have come ahead of it. That pulled the usual rate down in the same way.

**Fix.** The usual rate is the mean of only the time that the feeds have seen, and a long step does not lower it.

**Test.** `SurgeTest.aSteadyLoadIsNoneToFeedsThatHaveJustBeenOpened` and `aSteadyLoadIsNoneAfterAStall`.
