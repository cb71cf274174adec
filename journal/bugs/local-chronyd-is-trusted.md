# A chronyd without a source is trusted

**Seen.** With `local stratum 10` and no server, chronyd 4.3 reports the leap status `Normal`, and no delay or dispersion. A node was ready, and saved a stamp 52 µs wide
from a clock that nothing had set. Its peers would have narrowed their own intervals by it.

**Cause.** `ChronyClock` looked only at the leap status. The mode shows in the reference id, `7F7F0101`.

**Fix.** That reference gives no bound, so the last true one goes on growing. `chronyc` is also ended after 10 s, since one that hung would have stopped all polls.

**What remains.** A client of a server in that mode sees an ordinary source. We considered refusing a stratum above 10, but the mode can be given any stratum.

**Test.** `ChronyClockTest.aDaemonThatIsItsOwnReferenceGivesNoBound`, on a real chronyd. It failed before the fix.
