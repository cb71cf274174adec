# Removing the nodes that had the Kafka sink's holds made dead letters

**How it showed.** One `members remove` retired the three of six nodes that had the holds. 10 of 865 and 25 of 960 punctual records were `frontier-passed`.

**Found by.** An independent tester of the clients and connectors, on real brokers, workers and nodes.

**Cause.** A leaving node's lane closes, and no other lane had been held. The change was also dated at its lane's frontier, so a held node let it take effect in the middle of a backlog.

**Fix.** The sink's holds are [on every node](../holds-on-every-node.md), so the lanes that stay reach as far back. A new node's lane can't, since it begins when the node joins.
So a removal is dated where the frontier would be without holds, and takes effect only once all holds have passed that time. By then every node that had joined covers them.

**Tests.** `HoldsOnAllNodesTest.aBacklogOutlivesTheRemovalOfAllHoldersOfItsLane`, whose records are 3 s old, so that chance plays no part. `HoldsThroughRestartsTest.aNodeDoesNotLeaveWhileOnlyItsLaneCanTakeHeldEvents`.

**Cost.** `members remove` waits for all holds, whichever node is asked. Before, it did so only through a node without holds.
