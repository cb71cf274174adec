# Java's start at a time skipped a replaced view's last window

**Found by** an independent tester of views. For a time between a replacement and the end of the old view's last window, HTTP gave that window's alerts. `client.view(name, AlertPosition.before(time))` gave the present view.

**Cause.** [A time was given its view](start-by-time-skips-replaced-views.md) only in HTTP and Kafka. The client took it for a stored position of release 0.2.0, which lies in the view that had the name then.

**Fix.** A plain time leads to the first view that has a window from then on, for every reader ([the rule](../replacing-a-view.md#one-order-for-all-views-of-a-name)).
The first fix left out times 1 µs after an edge, for fear that a stored position of 0.2.0 would repeat the successor's alerts. It can't: if the old view has a window after it, the successor has none before it.

**Test.** `ViewReadersTest.aPositionLeadsThroughAReplacedViewAndAllOfItsSuccessor`.
