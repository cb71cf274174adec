# Replacing a view dropped the alerts of payments from before the statement

**Found by** an independent tester of earlier suspects. With `grace=10s`, seven of sixteen shops that had passed the limit got no alert from either view.

**Cause.** The old view was dropped at the proposal's time, which is the frontier, and the new one began at the clock. No view graded the events between. A hold made the same gap. So did a step of over a second, and the moment that alerts take to reach a reader.

**Fix.** The schema remembers replaced views, and owners give their alerts up to the window in which the successor begins ([why so](../replacing-a-view.md)).
A subscription now ends only when its slowest partition does: before, the first partition's "dropped" ended it. An HTTP stream that is resumed from before the replacement gets the old view's rest first, and the audit knows of those windows.

The simulation's subscribers now follow a replaced view to its end, and an early "dropped" breaks a promise. Seed 119 at once found a flaw in this fix: an ask that had waited for 30 s did not count as a reader, and was told "dropped".

**Tests.** `ViewEdgesTest.everyPaymentAroundAReplacementAlertsInOneOfTheTwoViews` and the three after it, and `ViewCallsTest.aReaderThatWasAwayWhileItsViewWasReplacedGetsTheRestOfItAndThenTheNewOne`.

**Cost.** Owners compute both views until the old one has had no reader for 30 s.
