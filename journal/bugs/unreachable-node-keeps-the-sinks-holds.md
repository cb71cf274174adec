# A running node that a Kafka task can't reach stalls finals

**How it shows.** One of three nodes is cut off from clients, but not from its peers. The task moves its holds on the other two, and finals stand still until it reaches the third again, or for a horizon. No record is lost or miscounted.

**Found by.** Reading, as a cost of [holds on every node](../holds-on-every-node.md#cost).

**Cause.** A hold is a node's own, and only a client's call to that node moves it. The node can't tell a task that does not reach it from one that is paused, whose backlog it must keep.

**Why it is open.** No fix was tried. Letting such holds lapse sooner would lose a paused sink's records. Nodes would have to pass moves on to each other, which needs a new message, and an order among moves, so that a delayed one can't undo a later task's.
Meanwhile, stop that node, or lift the holds there.

**Test.** `UnreachableNodeTest`, which is expected to fail.
