# The Kafka sink moved its hold past a partition whose records came too late

**How it showed.** In two tests, a good record that the hold had covered became a dead letter. In one, the polls before it held records that were
too late, and one from a fast clock. In the other they held only late records, with fresh Kafka timestamps, as when a producer catches up.

**Found by.** Not recorded. It came with the fix of [sink-future-stamp-moves-hold](sink-future-stamp-moves-hold.md).

**Cause.** The fix of [sink-future-stamp-moves-hold](sink-future-stamp-moves-hold.md) judged a partition's progress by its saved records alone.
Among late ones, a fast clock's record was then the median. And a partition that brought only late records passed for silent, and so for caught up.

**Fix.** Records that are refused as `past-horizon` or `frontier-passed` count in the median, and end a silence. Their times are behind the frontier, so they can't move the hold on.

**Tests.** `HoldProgressTest.aFastClockAmongRefusedRecordsDoesNotMoveTheHold` and `aPartitionWhoseRecordsComeTooLateIsNotSilent`.

**Cost.** While most of a partition's records come too late, finals wait for it, by up to a horizon. They did before that fix, too.
