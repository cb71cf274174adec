# `--check-alerts` passed a file that lacked a replaced view's last window

**Found by** an independent tester of the fix for [replaced views](replaced-view-never-grades-its-last-windows.md), which caused it.

**Cause.** The audit excused the last 3 s of any view that had ended. But a replaced view's streams now go on through its last window.

**Fix.** Only the 3 s before a `DROP` are excused. That also ends the views which the dropped one had replaced.

**Test.** `ViewAuditTest.everyAlertOfAWindowThatTwoViewsShareIsOwedOnceWhetherOrNotTheyLookAlike`, and `aViewThatWasReplacedIsOwedThroughItsLastWindow`.
