# `keep` removed the events of a replaced view's last windows

**Found by** reading, while fixing [streams that start at a time](start-by-time-skips-replaced-views.md). With `keep=60s`, a view of 200 s gave way to one of a second. A reader that came back 45 s later got `removed` for windows that `keep` still had.

**Cause.** History is kept for longer by the size of the views that a node computes. A replaced view is computed only while it is read.

**Fix.** A replaced view counts for as long as `keep` has its last window.

**Test.** `ViewEdgesTest.keepLeavesAReplacedViewTheEventsOfItsLastWindows`.

**Cost.** Replacing a long view by a short one frees its history one `keep` later.
