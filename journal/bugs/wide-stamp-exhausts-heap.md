# With a wide `max_uncertainty` and a short window, one event exhausted the heap

**How it showed.** With `window=10ms horizon=1d max_uncertainty=1d` and a few stamps of that width, a node with a heap of 1 GB ran out of memory within 30 s.

**Found by.** The trial of [each setting at both ends](../settings-at-both-ends.md), on a real node.

**Cause.** An event has a result in each window that its stamp touches, here 8,640,000, and an owner keeps some hundred bytes for each open window, which can't spill. Making the windows later would not help: finals are stored in order,
so all windows from an authorization's own to its `latest + within` stay open together. A long `within` keeps as many open under an ordinary load.

**Fix.** The combination is refused when the cluster is founded: `max_uncertainty` and `within` may each be at most 10,000 windows. No way to spill open windows was tried.

**Test.** `SettingsTest.noEventMayReachOverMoreWindowsThanAHeapHolds`. `check/extremes.py stamps-over-most-windows` runs at the limit.

**Cost.** Settings that were allowed are refused. A day needs a window of at least 8.64 s, and a window of 10 ms allows 100 s. A wide stamp [no longer opens every window](many-open-windows-exhaust-heap.md), and those that have events of their own [are now held to `memory_mb` too](long-reach-exhausts-heap.md).
