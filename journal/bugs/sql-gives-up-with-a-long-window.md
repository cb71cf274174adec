# With a long `window`, SQL got no answer for up to that long

**Found by** an independent tester of the fix for [a view in force too early](view-in-force-skips-later-events.md), which caused it. With `window=1h`, `sql` reported timeouts, and even a later `ADD COLUMN` got no answer.

**Cause.** Every script waited for the newest view to begin, which was at a window's edge. Nothing needs that: owners compare each event's midpoint with `since`.

**Fix.** A view begins at the next whole second, if that is sooner. A script that only adds fields or drops views does not wait at all.

Every build derives `since` from the saved statement, and those of earlier releases must keep theirs. So where `window` is over a second, a new statement has a mark: an empty name among the views that it drops.
A new type of statement would have shut all clients of 0.2.0 out of such a cluster, producers too.

**Tests.** `ViewEdgesTest.aViewBeginsWithinSecondsHoweverLongWindowsAre` and `SqlTest.aScriptIsAnsweredLongBeforeTheNextWindow`.

**Cost,** by reading. Release 0.2.0 passes the mark by, and takes such a view to begin at the edge. Its Java client thus skips a window that ends there, and its audit of that view may report differences.
