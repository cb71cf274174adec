# Nodes that returned after a long stall gave no finals for over a minute

**Open.** No answer was wrong, and no saved event was lost. The other owners give the finals meanwhile, so the cluster has fewer to spare.

**Found by.** The runs for [long-stall-never-catches-up](long-stall-never-catches-up.md), of which it is the remainder.

**How it shows.** Six nodes on six cores took 550,000 events a second, and two holders of a lane were dead for 60 s. Subscribers were current 30 s after the restart, but those two nodes gave finals only after 75 to 85 s. The aim is 20.

The simulator has the same shape. Its six nodes have two cores each.

| Events a second | The returning nodes are current after |
|---|---|
| 400,000 | At most 20 s |
| 550,000 | 30 to 35 s |
| 650,000 | 25 to 30 s |

**Cause.** On the real processes, a source's snapshot jobs waited behind its queued events, and the receiver's credit went to its feeds. [In the end they dropped the snapshot](../counting-in-a-stall.md#what-is-left). We did not check that the simulator's delay has the same cause.

**Tried.** Nothing beyond the changes for the stall itself.

**Test.** `BacklogUnderLoadTest.returningNodesAreCurrentAsSoonWithLessToSpare`, which is expected to fail.
