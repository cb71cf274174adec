# A Java reader's position skipped the first window of the new view

**Found by** an independent tester of the fix for [replaced views](replaced-view-never-grades-its-last-windows.md), which caused it. The reader asked for the view again, went on from its position, and never got an alert of that window.

**Cause and fix.** As for [a stream with `to`](end-of-span-skips-new-views-first-alerts.md). A subscription from a position in a replaced view begins at its own view's first window.
A reader that was away also had no way to the old view's rest. A `ViewReader` has one outline and can't give two views' alerts, so `client.view(name, position)` gives the view that comes next. `client.view(name)` still gives the present one.

**Test.** `ViewReadersTest.aPositionLeadsThroughAReplacedViewAndAllOfItsSuccessor`.
