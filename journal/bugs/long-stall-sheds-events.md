# After a long stall under heavy load, finals are slow to return, and producers give up

**Traced on six nodes, and mended there: see [long-stall-never-catches-up](long-stall-never-catches-up.md).** The run below has not been repeated. No confirmed event was lost, and no answer was wrong. An event that is shed has been refused, and its producer is told.

**Found by.** [The timings of 0.4.0](../release-timings.md).

**How it shows.** `bench workloads/recover-stall.json --wan --rate 1400000` kills three holders of one lane for 60 s, among 18 nodes on one machine with one disk. In one run, finals were still behind 33 s after the stall, where the aim is 20.
One victim needed 58 s to be current. 20 million copies were refused, and the client gave up 3.7 million events.

**Cause.** Not known. It may be [catch-up-refuses-events](catch-up-refuses-events.md) at a larger size: all owners work off a minute's backlog at once, on the cores and the disk that new events need. The simulator, at 600,000 a second, is current after 3 to 6 s.

**Test.** None but that workload.
