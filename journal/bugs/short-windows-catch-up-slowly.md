# Windows of 10 ms caught up at about the speed of time

**Found by.** An independent tester of the system's limits.

**How it showed.** After a stall of 40 s at 20,000 events a second, finals were still 101 s behind a minute after the load had ended.

**Cause.** A stored window left the memory once it was 3 s behind the frontier. In a catch-up the frontier is at the present, so each left at once.
But counting a window lists the pages of the 75 or so before it, whose records were then read back from the archive for each window.

**Fix.** A stored window also stays for as long as it is a neighbour of the next to be counted, unless memory is short or the disk is full.

**Cost.** In a catch-up, about one more second of events is in memory.

**Test.** `ManyOpenWindowsTest.aCatchUpReadsNoNeighboursBackFromTheArchive`.
