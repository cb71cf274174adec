# With `grace`, fresh reads of a new view failed for that long

**Found by** an independent tester of first use.

**How it showed.** With `grace=10s`, every fresh read gave 503 for 8.8 s after `sql` had said that a rule was in force. The message blamed a healthy node.

**Cause.** A partition refuses a tail that begins beyond its frontier, since the asker may have stored events that it lacks. A new view's position starts near its `since`, which is ahead of any frontier that is held back.

**Fix.** `TailSource` refuses only if the asker has also come beyond where its view starts. Until then it has stored nothing.

**Cost.** None.

**Test.** `ViewShapePairsTest`, in its case with `grace`.
