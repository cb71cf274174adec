# Nodes that returned after a long stall gave no finals for over a minute

**Fixed in the simulator.** The run of real processes below has not been repeated. No answer was wrong, and no saved event was lost. The other owners gave the finals meanwhile, so the cluster had fewer to spare.

**Found by.** The runs for [long-stall-never-catches-up](long-stall-never-catches-up.md), of which it is the remainder.

**How it showed.** Six nodes on six cores took 550,000 events a second, and two holders of a lane were dead for 60 s. Subscribers were current 30 s after the restart, but those two nodes gave finals only after 75 to 85 s. The aim is 20.
Six simulated nodes of two cores took 28 to 35 s.

**Cause.** Every partition asked the nearest source, so one busy stand-in sent all snapshots, and rested between chunks since that gave it a queue. A far source waited for credit instead.

**Fix.** The partitions are dealt out over all fit sources, and twice as much may be on the way. The simulated nodes are current within 20 s. [Spreading snapshots](../spreading-snapshots.md) has the figures and the cost.

**Test.** `BacklogUnderLoadTest.returningNodesAreCurrentAsSoonWithLessToSpare`.
