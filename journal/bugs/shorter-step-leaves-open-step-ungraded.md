# A replacement by a shorter step leaves the old view's open step ungraded

**Open.**

**Found by** reading, while fixing [replaced views](replaced-view-never-grades-its-last-windows.md). A payment in the open step of a daily view alerts in neither view if one with a step of a second replaces it.

**Cause.** A stream gives one view after the other. The old view's open window would hold back the new view's alerts until it ends, so it is [left out](../replacing-a-view.md).

**What was tried.** Always giving that window silenced the stream for up to a day. A fix needs a stream that follows two views at once, with a position in each.
By reading, that is not enough: the old rule's late `none` would clear a key that the new rule holds `certain`. Cutting the last window short at the replacement avoids that, but gives a `window_end` that is no multiple of the step. Neither was built.

**Test.** `ViewEdgesTest.aPaymentInALongOpenStepIsGradedThoughAShorterStepReplacesIt`, expected to fail.
