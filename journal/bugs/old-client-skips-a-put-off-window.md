# A Java client of 0.4.0 skipped a window where two statements came in one second

**Found by** an independent tester of [the change to where versions meet](../grading-the-open-step.md), with a real client of 0.4.0.

**How it showed.** One node took a `HAVING` with a new aggregate, and another took a replacement of the same view 120 ms later. A client that began at the end of the version between them got none of that window's 14 alerts, and no error.

**Cause.** The second statement is put off by a second, so that the first has a window. A client of 0.4.0 works out the ends by itself, and does not know that. The check that tells it to upgrade knew only cut windows and longer steps.
It also took two views with one `since` for a change of `HAVING`, and so passed two replacements in the same second.

**Fix.** It is also told to upgrade where a statement may have been put off. The first try refused only if that moved the end of the version just before. The real client then skipped a later one, since a third statement in that second is put off too. A longer step is now measured from where its statement began.

**Cost.** A schema does not say whether a statement was put off, or simply came in the next second. So that client is told to upgrade in both cases.

**Test.** `LastWindowsTest`, which compares the check with what the rules of 0.4.0 make of 1,200 short histories.
