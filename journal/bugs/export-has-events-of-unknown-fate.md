# Open: an export from data folders may have an event that is never saved

**How it shows.** One holder has written an event that got no receipt, and too many of the others are stopped or absent to prove that. `audit --records` and `--results` have it. If the others then go on without that holder, it is never saved.

**Found by.** A developer, as what remains of [an independent tester's find](live-export-has-unsaved-events.md).

**Cause.** The folders that were read are the same as if an absent holder had the event, and a receipt had gone out.

**What was tried.** The test takes one of three folders away. No rule over the other two can leave the event out, and keep it in the case with a receipt. So it is kept, and `FILE.coverage` marks its time as lacking.
Waiting until the lane's commit point has passed the event would decide it, but never ends for a stopped cluster. That was not tried. `--url` and `--cold` read only committed entries.

**Test.** `UnsavedTailTest.itIsKeptIfAnAbsentHolderMayHaveIt`, which is expected to fail.
