# With a long `window`, SQL gets no answer for up to that long

**Open** for scripts that make a view, or change nothing.

**Found by** an independent tester of the fix for [a view in force too early](view-in-force-skips-later-events.md), which caused it. With `window=1h`, `sql` reported timeouts, and even a later `ADD COLUMN` got no answer.

**Cause.** Every script waited for the newest view to begin, which is at a window's edge.

**Fixed.** A script that only adds fields or drops views does not wait. If the edge is over 25 s away, the answer is at once a 503 that says that the statements are saved and when the views begin. `SqlTest.aViewThatBeginsMuchLaterIsSaidToAndKeepsNoOtherScriptWaiting` shows both.

**What stays.** `sql` still returns only at that edge. A view that begins within a window needs a new form of saved statement, since every build derives `since` from it. By reading, clients derive it too, so the folder format and the client protocol would have to rise. That was not tried.
The earlier fix was kept: without it the answer says "in force" while up to a window's payments raise no alert, which is worse than a wait.

**Test.** `ViewEdgesTest.aViewBeginsWithinSecondsHoweverLongWindowsAre`, expected to fail.
