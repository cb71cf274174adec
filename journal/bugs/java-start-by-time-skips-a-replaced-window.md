# Java's start at a time skipped a replaced view's last window

**Found by** an independent tester of views. For a time between a replacement and the end of the old view's last window, HTTP gave that window's alerts. `client.view(name, AlertPosition.before(time))` gave the present view.

**Cause.** [A time was given its view](start-by-time-skips-replaced-views.md) only in HTTP and Kafka. The client took it for a stored position of release 0.2.0, which lies in the view that had the name then.

**Fix.** The client finds a time's view in the same way.

**Test.** `ViewReadersTest.aPositionLeadsThroughAReplacedViewAndAllOfItsSuccessor`.

**Left.** A time 1 µs after a window's edge can't be told from a stored position of 0.2.0, which would repeat the successor's alerts if it led to the old view. It goes by the old rule, so it still skips that window. `AlertPosition.before(time, schema, name)` has no such doubt.
