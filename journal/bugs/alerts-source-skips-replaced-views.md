# The Kafka source skipped the alerts of a replaced view

**How it showed.** A source that was paused through two replacements lacked all 14 alerts of the middle view. One that restarted just after a replacement lacked 20 of the old view's. Both stayed RUNNING.

**Found by.** An independent tester of the fixes to the Kafka connectors. Release 0.2.0 has it too.

**Cause.** The task always went to the view that had the name by then.

**Fix.** It goes on in the view that its offset names, and then takes each successor in turn. If `keep` has removed unread alerts of an old view, it fails as for any other gap.

**Tests.** `AlertsStartTest.aRestartedSourceWritesTheAlertsOfEachViewThatWasReplacedMeanwhile`.

**Cost.** None.
