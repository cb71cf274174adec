# Windows of 10 ms caught up at about the speed of time

**Partly fixed.**

**Found by.** An independent tester of the system's limits.

**How it showed.** After a stall of 40 s at 20,000 events a second, finals were still 101 s behind a minute after the load had ended.

**Cause.** A stored window left the memory once it was 3 s behind the frontier. In a catch-up the frontier is at the present, so each left at once.
But counting a window lists the pages of the 75 or so before it, whose records were then read back from the archive for each window.

**Fix.** A stored window also stays for as long as it is a neighbour of the next to be counted, unless memory is short or the disk is full.

**What is left.** Five nodes on four cores, with that load and stall, began to gain only 20 s after the restart, and then made up 2 to 2.6 s in each second under the load. They were not current after 40 s.
65,200 copies were refused, and none shed. Each window still takes a job to count and one to store, and lists its neighbours in memory.

**Cost.** In a catch-up, about one more second of events is in memory.

**Test.** `ManyOpenWindowsTest.aCatchUpReadsNoNeighboursBackFromTheArchive`.
`theSameEventsAreMadeUpAboutAsSoonInShortWindowsAsInLongOnes`, expected to fail, shows what is left: one simulated owner makes up 12 s in 7 ms with windows of 1 s, and in 637 ms with windows of 10 ms. That counts only hand-overs between threads. Jobs for several windows at once were not built.

**A second reading.** Three nodes took 8,000 events a second behind a hold of 20 s, with two partitions and `memory_mb` at 8. Subscribers were current 5 s after it, and all finals were right.
