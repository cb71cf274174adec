# A running node that a Kafka task could not reach stalled finals

**How it showed.** One of three nodes was cut off from clients, but not from its peers. The task moved its holds on the other two, and finals stood still until it reached the third again, or for a horizon. No record was lost or miscounted.

**Found by.** Reading, as a cost of [holds on every node](../holds-on-every-node.md#cost).

**Cause.** A hold is a node's own, and only a client's call to that node moved it. The node can't tell a task that does not reach it from one that is paused, so letting holds lapse sooner would lose records.

**Fix.** When a move or a lift fails, the task has its own node pass it on, twice a second (`ADVANCE_HOLDS`). Such a move places no hold and moves none back, so it needs no order: a late one only lets go of a time that a task had let go of.
On real processes, a window was then final after 6 s, where none had been in 40 s. All 25,080 records counted, through a pause and a restart.

**Test.** `UnreachableNodeTest`, and `HoldsTest.aMoveThatIsPassedOnLateNeitherGoesBackNorBringsALiftedHoldBack`.

**Cost.** A new call in client protocol 3, and a new message in peer version 10.
