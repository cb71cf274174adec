# One list of the busiest keys had results of two windows

**How it showed.** On four real nodes with `window=100ms`, 29 of 2,179 answers to `GET /v1/busiest` ranked keys of two windows together. Each line was a right final, and named its window.

**Found by.** A tester, by reading, and then on real processes.

**Cause.** Each partition answered for its own newest final window, and they finish a window at different moments.

**Fix.** `BusiestCollector` asks the partitions that are ahead again, for the window of the slowest. The same run then had no mixed list among 1,592.

**Tests.** `BusiestCollectorTest`, and `FinalsInPartsTest.theBusiestKeysOfAnEarlierWindowCanBeAskedFor`.

**Cost.** The peer format and the binary protocol have a new query, 11. Such a list takes one more round trip, and is as old as the slowest partition's finals. It is empty until every partition has a final window.
