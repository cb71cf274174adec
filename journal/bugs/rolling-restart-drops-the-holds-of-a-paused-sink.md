# A rolling restart dropped all holds of a paused Kafka sink

**How it showed.** Six nodes, and the sink was paused. The three nodes with holds were restarted one at a time. Each came back without them, and 95 of 627 records counted.

**Found by.** An independent tester of the clients and connectors, on real brokers, workers and nodes.

**Cause.** A node dropped a restored hold when its own lane had passed it, though the hold was there for another node's lane. So each restart took one copy.
Also, a stand-in that led a lane heard only of the home's holds, and not of the other holders'. Any producer that placed a hold on all holders, as the manual says, could lose it so.

**Fix.** `Holds.dropOvertaken` goes by the cluster's frontier, and goes on checking until the hold is set again. While any lane is behind a hold, finals wait anyway, so keeping it costs nothing.
`HoldNotices` go to the holders of all of a node's lanes, and whoever leads another's lane heeds those of all its holders. The sink's holds are also [on every node](../holds-on-every-node.md).

**Tests.** `HoldsThroughRestartsTest.aHoldOnAllOfALanesHoldersOutlivesTheirRollingRestart` and `oneHolderWithTheHoldKeepsTheLaneBackWhoeverLeadsIt`.

**Cost.** A node with holds sends its notice to the holders of all its lanes, and not only of its own. A restored hold that nobody wants delays finals until the node has heard the cluster's frontier.
