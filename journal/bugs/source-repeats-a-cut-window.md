# An exactly-once source wrote the alerts of a cut window twice

**How it showed.** A view was replaced by one with a shorter step. Its source caught up over the last window, and was restarted in good order. It wrote that window's alerts again.

**Found by.** An independent tester of views, on real processes, who attacked [the fix that cuts such a window](shorter-step-leaves-open-step-ungraded.md).

**Cause.** A progress record's offset was put just after the previous edge of the step. That lies before a cut window.

**Fix.** The offset only moves forward.

**Test.** `AlertsStartTest.anOffsetWithinAStepDoesNotGoBackToItsEdge`.
