# A reader that resumed within a replaced view's last window got it again

**Found by** an independent tester of the fix for [replaced views](replaced-view-never-grades-its-last-windows.md), which caused it.

**Cause.** All alerts of that window carried one id, since any later one stood for the new view.

**Fix.** [Ids name their view](end-of-span-skips-new-views-first-alerts.md), so each alert has its own.

**Test.** `ViewCallsTest.anIdTellsAViewFromItsSuccessorInTheWindowThatTheyShare`.
