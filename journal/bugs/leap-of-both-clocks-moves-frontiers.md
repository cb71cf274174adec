# A leap of both clocks of one node moved its lanes' frontiers

**How it showed.** The wall clock and the monotonic clock of one node of six leapt 4.5 s ahead together. The time that its frontiers follow was at once 4.3 s ahead of true time.

**Found by.** Not recorded. It was left after the fix of [one-clock-outvotes-all](one-clock-outvotes-all.md).

**Cause.** The peers' answers were carried forward on the node's own clocks for up to 5 s. After a leap they therefore agreed with those clocks, as they rightly do after a pause.

**Fix.** A running node looks at the time at least every 200 ms, so a leap shows as a gap, just as a pause does. A peer's answer is carried over a gap by 250 ms only (`SecondOpinion`).
Until most clocks have agreed in answers that were all asked for after the gap, frontiers pass no time that no peer vouches for.

**Tests.** In `CheckedClockTest`: `aLeapOfBothClocksOfOneNodePassesNoTimeEarly`, and for the cost `afterAPauseTimePassesAgainAsSoonAsAPeerHasAnswered`.

**Cost.** After a pause of over 250 ms, the frontiers that a node moves can lag by the rest of the pause, until one peer has answered. For 6 s they also lag if all answers take over 300 ms.

**Left.** A leap of up to 250 ms can't be told from the wait between two timers. It is one of the small errors that [can't be seen](../../docs/reference/failures.md#clocks).
