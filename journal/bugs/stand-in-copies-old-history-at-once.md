# A new stand-in copied a lane's old history at once

**How it showed.** Check 82 of `check/run` (`--seed 9900 --trial gone --part 1`) failed in 4 of 5 runs. A new stand-in copied all of a lane, though [it should wait](../../docs/internals/storage.md) for `copy_delay`. Nothing is lost, and the copy is throttled.

**Found by.** The promise check.

**Cause.** A relay asked the stand-in for a recent time before the recent entries had come. That time lay in the gap, so the seek gave the gap's start, and `LaneFeed.startAt` noted that all from there was awaited.
The note outlived the copying of the recent entries, so the old ones followed.

**Fix.** The note of a reader that starts by time carries that time, and a gap that ends before it is not copied for that reader. Its next seek passes such a gap.
A reader that goes on from an entry still awaits all later ones. A reader that needs fewer gaps does not displace one that needs more.

**Test.** `StandInFeedTest`, and `ChunkCopyingTest.aStandInCopiesBackToTheTimeOfTheReaderThatNeedsMost`.

**Cost.** Nothing.
