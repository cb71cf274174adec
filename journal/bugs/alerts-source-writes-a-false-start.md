# A new source of alerts wrote a start, and then skipped windows after it

**How it showed.** A view was older than `keep`. A new source's first progress record gave the view's `since`, and the next passed all that was removed. So that time seemed to have had no alerts.

**Found by.** An independent tester of the clients and connectors, on real processes, before any release had it.

**Cause.** That record was written before the cluster had said what it keeps. It only carried [the first offset](exactly-once-source-has-no-first-offset.md).

**Fix.** That offset needs no record any more, so none is written.

**Test.** `AlertsStartTest.aSourceHasAnOffsetBeforeItsFirstWindowEnds`.
