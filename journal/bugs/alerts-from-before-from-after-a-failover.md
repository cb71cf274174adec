# `views alerts --from T` printed alerts from before T after a failover

**Found by** an independent tester of views. The command began at a node that had missed the view's replacement, moved on, and printed the new view's alerts from its `since`.

**Cause.** A stream began with an id for its start, which named the node's present view. A position in a replaced view leads to its successor's first window. That is right only for a position that was reached by reading. An id without a view, as release 0.2.0 gave, was labelled in the same way.

**Fix.** A position keeps its time in every later view ([the rule](../replacing-a-view.md#one-order-for-all-views-of-a-name)). The first fix only withheld the id until the stream had moved, which left Java's `AlertStream.position()` with the same bug.
Letting `from` bound `Last-Event-ID` was rejected: the id is documented to win, and a reader that sends a fresh `from` with each try would lose alerts.

**Tests.** `StaleNodeAlertsTest.itGivesNoIdThatLeadsToBeforeTheReadersStart` and `ViewReadersTest.aDayThatIsCutShortIsGivenToThoseWhoStartByItsEndAndToNoOthers`.
