# On some seeds, lanes move more than two stories allow

**Both cases are fixed.** No answer was wrong.

**How it shows.** While all six simulated nodes were starved alike, lanes changed holders in two of seven seeds, though no other node could do better.
And in one of five seeds, a returning region got five seats back within a second, where `SlowStartTest` allows four.

**Found by.** The simulation, when we asked why [an unrelated fix](copy-on-xfs-spoils-the-markers.md) had failed both stories. Each runs a single seed, on which it passes. Any new job on a simulated disk shifts their delays, and may fail them.

**Cause of the first.** A starved node's disk looks slow if its writes happen to span its pauses. One such node found the others' disks quick, and stepped aside, though their loops were as late as its disk.

**Fix.** A quick disk behind a late loop no longer counts as better. None of 30 seeds moves a lane now.

**Test.** `ImpairedFinalsTest.norDoesStarvingAllNodesWithAnyOtherSeed`.

**Cause of the second.** Each node counted its turn from its own start, and `SlowStart` let a node that was late go as soon as it was on time. Nothing spaced such nodes out again.
With eleven seeds and no fault, the most seats in any one second were four, and in two seeds five. If all of the region's nodes were late for their first 6 s, it was seven.

**Fix.** Time in which a node is late does not count towards its turn. That shares the bound of ten steps on all such delays, so no return can take longer than it could before.
A late node that is not the first of its group may now return some seconds later. Both stories hold on seeds 1 to 11. The calm one was not rerun on those seeds just before the fix, so other changes may have mended its fifth seat.

**Test.** `SlowStartTest.aRegionTakesItsLanesBackAFewAtATimeThoughItsNodesWereLateAtFirst`, which was expected to fail.

## A second reading

Four of twelve real nodes returned together. Calm, they took their lanes a second apart, from 2 s on. When all were stopped for 150 ms in every 500 during their first 8 s, they did so a second apart from 10 s on, and all were whole after 19 s.
With a second cluster on the same cores, two of the four came within 0.2 s of each other, and in 0.4.0 two came at once. Nodes that stay late count as starved, and their stand-ins go on, as in 0.4.0.
By reading, one late probe puts a waiting node's turn off by a whole step, so nodes that are late at different moments can still meet.
