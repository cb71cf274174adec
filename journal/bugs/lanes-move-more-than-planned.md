# On some seeds, lanes move more than two stories allow

**The first case is fixed.** The second is open. No answer was wrong.

**How it shows.** While all six simulated nodes were starved alike, lanes changed holders in two of seven seeds, though no other node could do better.
And in one of five seeds, a returning region got five seats back within a second, where `SlowStartTest` allows four.

**Found by.** The simulation, when we asked why [an unrelated fix](copy-on-xfs-spoils-the-markers.md) had failed both stories. Each runs a single seed, on which it passes. Any new job on a simulated disk shifts their delays, and may fail them.

**Cause of the first.** A starved node's disk looks slow if its writes happen to span its pauses. One such node found the others' disks quick, and stepped aside, though their loops were as late as its disk.

**Fix.** A quick disk behind a late loop no longer counts as better. None of 30 seeds moves a lane now.

**Test.** `ImpairedFinalsTest.norDoesStarvingAllNodesWithAnyOtherSeed`.

**The second case.** Each node counts its turn from its own start, and `SlowStart` lets a node that was late go as soon as it is on time. Nothing spaces such nodes out again.
With eleven seeds and no fault, the most seats in any one second were four, and in two seeds five. If all of the region's nodes are late for their first 6 s, it is seven.
That is `SlowStartTest.aRegionTakesItsLanesBackAFewAtATimeThoughItsNodesWereLateAtFirst`, expected to fail. Whether the same cause gives the fifth seat in the calm seeds was not traced.
