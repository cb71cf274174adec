# Frequent statements kept every replaced view computing

**How it showed.** A view was replaced 140 times, once a second, at 10,000 events a second. It took 5.1 GB of disk and lagged 12 s. Half a minute after the last statement it took 10 MB.

**Found by.** An independent tester of the core, on real processes.

**Cause.** [An earlier fix](replaced-view-never-grades-its-last-windows.md) computes a replaced view until it has had no reader for 30 s. But each statement began that time anew, for all of them.

**Fix.** A view that was replaced before keeps the time of its last reader.

**Test.** `ViewEdgesTest.laterStatementsDoNotKeepAReplacedViewComputed`.
