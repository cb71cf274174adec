# A new stand-in copied a lane's old history at once

**How it showed.** Check 82 of `check/run` (`--seed 9900 --trial gone --part 1`) failed in 4 of 5 runs. A new stand-in copied all of a lane, though [it should wait](../docs/history.md) for `copy_delay`. Nothing is lost, and the copy is throttled.

**Found by.** The promise check.

**Cause.** A relay asks the stand-in for a recent time before the recent entries have come. That time lies in the gap, so the seek gives the gap's start, and `LaneFeed.startAt` notes that all from there is awaited.
The note outlives the copying of the recent entries, so the old ones follow.

**Fix.** None yet.

**Test.** `StandInFeedTest.aReaderOfRecentEntriesDoesNotMakeItCopyOldOnes`, which is expected to fail.
