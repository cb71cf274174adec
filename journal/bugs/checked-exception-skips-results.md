# A listener's checked exception still skipped that alert or final

**Found by** an independent tester of [the fix for listeners that throw](throwing-listener-skips-results.md), with a real node and a client in a process of its own.

**How it showed.** A listener threw an `IOException` once, as one in Kotlin or Scala may, and the program went on from the stream's `position()`. It got 11 of 12 finals, and 11 of 12 alerts. `onEnd` was not told: the finals went on, and the alerts stood still.
A listener of finals that closed its stream and then threw also lost that block. With an unchecked exception alone, all 12 came once.

**Cause.** The guards caught only unchecked exceptions. And `close` had fixed the position before the guard could put it back.

**Fix.** The guards catch every `Throwable`, and put the position back also if the stream is closed.

**Cost.** None. A position that is taken between such a `close` and the throw still counts that call as delivered.

**Tests.** `JavaClientTest.aCheckedExceptionSkipsNoFinalEvenIfItsListenerHasClosedTheStream` and `ViewReadersTest.soDoesOneThatThrowsACheckedException`.
