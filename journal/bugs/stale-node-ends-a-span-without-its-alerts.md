# A cut-off node said `end` for a span of alerts without giving them

**Found by** an independent tester of views. An hourly view was replaced by one with a step of a second. For a past span a sound node gave 5 alerts, and the node that had missed the statement gave none, and `end`.

**Cause.** The stream ended once the views that the node knew had no window in the rest of the span. The 204 for an id at `to` had the same mistake, since a successor may share its predecessor's last window.

**Fix.** Both need the node to have judged all changes that could put a window before `to`. Until then the stream waits, and says `behind` if the node is cut off.

**Test.** `StaleNodeAlertsTest.itDoesNotEndASpanInWhichTheNewViewHasWindows` and `itDoesNotCallASpanOverWhoseLastWindowTheNewViewMayShare`.

**Cost.** A span ends only when the frontier is within a window of `to`, also if the view's last window in it came long before. A stream that waits for that looks once a second.
