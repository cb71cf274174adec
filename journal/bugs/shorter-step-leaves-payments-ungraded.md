# Payments in a replaced view's open step alerted in no version

**Found by** an independent reader of the project's records, who saw that 0.4.0 had undone [an earlier fix](shorter-step-leaves-open-step-ungraded.md). Testers of the core and of first use found two more cases.

**How it showed.** A limit that was judged each minute was changed to each second. A payment of 900,000 just before that raised no alert against a limit of 5,000.
The same happened if a view of events replaced one of windows, where `sql` did not even name the time, and if a longer step began on one of its own edges.

**Cause.** The old version ended at its last whole window before the switch. For a longer step, `since` itself was taken for the new step's first edge.

**Fix.** [The last window is cut short](../grading-the-open-step.md) at the switch. Its keys are handed over or cleared, and it can be read and listed like any other. A longer step lets the old one finish.
Two further gaps came out of reading the same code, and are closed too:

- A view of events goes by `latest`, and one of windows by midpoints. So neither had a stamp that crossed the switch with its midpoint before it.
- A `HAVING` with a new aggregate takes over the open step. If it was replaced within the same second, it had no window in which to grade that.

**Cost.** One `window_end` is no edge of its step. Statements carry a new mark, so stored history keeps its alerts, and `VIEW_PLAN` is 3. A Java client of 0.4.0 would skip such a window when it resumes, so it is told to upgrade for that view.

**Tests.** `ViewShapePairsTest`; `ViewEdgesTest.aPaymentInALongOpenStepIsGradedThoughAShorterStepReplacesIt`; `ViewVersionsTest`; `ViewAuditTest`; `OldViewReadersTest`; clause 141 of `check/`. The simulation now fails at any replacement that leaves a time to no window.

## A second reading

An independent tester ran three real nodes with random views, and judged them by brute force: 15 cut windows, 7 of them with `EXISTS`, through kills of all nodes, pauses, cuts, `keep` and a `window` of 2 s. Alerts, reads of cut windows, lists, fresh reads and the audit agreed.
So they did with three statements for one name within a second, and in a folder of 0.4.0 whose replacements were under way, before and after a kill.
[A client of 0.4.0 could still skip a window](old-client-skips-a-put-off-window.md), and [one kind of stamp was only `possible`](stamp-across-a-switch-is-only-possible.md).
