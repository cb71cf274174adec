# Two finals of one view, key and window differed

**How it showed.** A view with a step of 20 s was replaced within a step. A stream gave two final alerts for one key and window, with totals of 6,200 and 5,000, and nothing in them said whose each was.

**Cause.** The old view's last window was the one in which the new view began, and the new view gave that window too.

**Fix.** [Versions switch at one time](../view-versions.md), so each window has one, and each result names it. Windows that 0.3.0 gave twice still come twice, with their versions.

**Tests.** `ViewCallsTest.theWindowInWhichAViewIsReplacedHasOneFinalAndAnOpenStreamGoesOnThroughIt`; `ViewVersionsTest`.
