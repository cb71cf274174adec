# Many changes of HAVING within one window's size can stop a view

**How it shows.** A view of ten minutes got one post of 10,000 events with long devices. Its `HAVING` then changed 79 times, each time with a new aggregate. It gave no alert for 35 s, and reads got 503. Whether it recovers was not checked.

**Found by.** An independent tester, on real processes, who attacked [the fix for earlier aggregates](old-havings-are-computed-for-ever.md).

**Cause, by reading.** Each new aggregate reaches back a whole window. So that post gets all 80, and passes the limit of 64 MB for one instant.

**Fix.** A `HAVING` with a new aggregate now begins a saved view of its own, which [counts from the old `since`](../view-versions.md). So no state has more aggregates than one statement.
The view's old statements still share one, so a view that 0.3.0 left in this state recovers only with the next such change, or once the window has passed.

**Test.** `ViewVersionsTest.dozensOfRulesWithNewAggregatesWithinOneWindowDoNotStopIt`. With its statements saved as 0.3.0 did, it had not ended after nine minutes on a busy machine.
