# The busiest keys were an empty list while a partition had no final window

**How it showed.** An owner that is caught up, but has no frontier yet, has no window to list, though it may have events. `GET /v1/busiest` then gave 200 and no lines, whatever the other partitions had.
The web page says of that: "That window had no events." It was seen in tests of an owner and of the collector, and not on real nodes.

**Found by.** Reading what the page says. A partition that is unavailable, or whose window is lost, already gave an error.

**Cause.** `BusiestCollector` gave the same answer for no window as for an empty one.

**Fix.** It is a 503, whose detail the page shows.

**Test.** `BusiestCollectorTest.aPartitionWithNoFinalWindowIsAnErrorAndNoEmptyList`. It replaces a test that asked for the empty list.

**Cost.** A caller gets that 503 until every partition has a final window.
