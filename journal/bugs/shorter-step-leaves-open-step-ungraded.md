# A replacement by a shorter step left the old view's open step ungraded

**Found by** reading, while fixing [replaced views](replaced-view-never-grades-its-last-windows.md). A payment in the open step of a daily view alerted in neither view if one with a step of a second replaced it.

**Cause.** A stream gives one view after the other. The old view's open window would have held back the new view's alerts until it ended, so it was left out.

**Fix.** That window now ends where the new view begins ([why so](../replacing-a-view.md#a-last-window-that-is-cut-short)). Owners, the audit and the simulation's model each compute it in their own way.
The simulation's seed 8 found a flaw in the first version: owners went on grading after that window, which lacks the ends of the stamps that straddle the cut, and halted.

0.4.0 cut no window, so [the bug came back](shorter-step-leaves-payments-ungraded.md) for that release.

**Tests.** `ViewEdgesTest.aPaymentInALongOpenStepIsGradedThoughAShorterStepReplacesIt` and the one after it, `ViewReadersTest.aDayThatIsCutShortIsGivenToThoseWhoStartByItsEndAndToNoOthers`, `ViewAuditTest.theLogsGiveTheWindowsThatWereCutShort`, and clause 141 of `check/`.

**Cost.** That one `window_end` is no multiple of the step. An owner that has taken events from within `max_uncertainty` of the cut before it hears of it computes the view again, and readers wait for that.
A Java client of 0.2.0 asks only for multiples of the step, so it still misses that window.
