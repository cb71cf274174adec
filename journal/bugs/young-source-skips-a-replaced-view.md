# A young alerts source skipped a replaced view's alerts after a crash

**Found by** an independent tester of views, on a real broker and worker. The worker was killed before its first flush of offsets, and the view was replaced. The restarted task began with the new view, and an alert of the old one never got into the topic.

**Cause.** The first offset was [stored at once](alerts-source-hides-gap.md) only with `keep`, since a new source was thought to begin at the same place without it. A replacement moves that place too. The source of finals has no views, and is not affected.

**Fix.** The source of alerts stores it without `keep` too.

**Test.** `AlertsStartTest.aSourceThatCrashedBeforeItsFirstFlushGoesOnInTheViewThatWasReplacedMeanwhile`.

**Cost.** One more write of an offset in a source's life. It needs the worker's private fields, now also without `keep`.
