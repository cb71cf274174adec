# `members list` overlooked a stall in a leaving node's lane

**How it showed.** A node was leaving, and its lane had lost its majority before it was closed. Finals wait for such a lane, but the list named no stall, no missing copy and no single point of failure in it.

**Found by.** A tester, by reading, and then a test.

**Cause.** `Redundancy` judged only the lanes of active nodes.

**Fix.** It judges every lane from its activation until some holder has committed its closing entry.

**Test.** `RedundancyTest.finalsWaitForALeavingNodesLaneUntilItIsClosed`.

**Cost.** If no holder of a leaving node's lane answers, the list calls it stalled, although it may have been closed.
