# `views alerts --from T` printed alerts from before T after a failover

**Found by** an independent tester of views. The command began at a node that had missed the view's replacement, moved on, and printed the new view's alerts from its `since`.

**Cause.** A stream began with an id for its start, which named the node's present view. A position in a replaced view leads to its successor's first window. That is right only for a position that was reached by reading. An id without a view, as release 0.2.0 gave, was labelled in the same way.

**Fix.** A reader that names a start after the view's `since` gets no id until the stream has moved. By then its view has given a window at or after the start, and no later view has an earlier one.
Letting `from` bound `Last-Event-ID` was rejected: the id is documented to win, and a reader that sends a fresh `from` with each try would lose alerts.

**Test.** `StaleNodeAlertsTest.itGivesNoIdThatLeadsToBeforeTheReadersStart`.

**Left, by reading.** In Java, `AlertStream.position()` names its view before the stream has moved. If the view was replaced before the time that the stream began at, that position leads to the successor's first window, and so to alerts from before that time. None is missed.
Leaving the view out is no cure: a position without one skips a replaced view's last window.
