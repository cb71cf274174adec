# A resumed span of alerts got 204 long before its `to`

**Found by** an independent tester of clients. A view with a step of a second was replaced by a daily one, and then put back. A reader that resumed in between was told that its span was over, 26 s early, and missed an alert.

**Cause.** A position at the end of a replaced view became the successor's first end, which was midnight.

**Fix.** A position [keeps its time in every later view](../replacing-a-view.md#one-order-for-all-views-of-a-name).

**Test.** `ViewReadersTest.aSpanIsNotOverJustBecauseItsNextViewHasALongStep`.
