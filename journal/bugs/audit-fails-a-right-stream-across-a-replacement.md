# The audit failed a right file of alerts across a replacement

**Found by** an independent tester of the fix for [replaced views](replaced-view-never-grades-its-last-windows.md), which caused it.

**Cause.** Where two views of one size share a window, the audit gave all of its lines to one of them.

**Fix.** A line belongs to the view whose key and values it has. If it fits both, it is held in memory, and stands for whichever of them the logs give it for, once.

**Test.** `ViewAuditTest.everyAlertOfAWindowThatTwoViewsShareIsOwedOnceWhetherOrNotTheyLookAlike`.
