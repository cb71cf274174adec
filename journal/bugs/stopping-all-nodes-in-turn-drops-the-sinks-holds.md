# Stopping all nodes one after another dropped the Kafka sink's holds

**How it showed.** Six nodes got SIGTERM 1.5 s apart, and were started again. Of 388 punctual records 118 counted, and the rest were `frontier-passed`.

**Found by.** An independent tester of the clients and connectors, on real brokers, workers and nodes.

**Cause.** The holds were on three nodes. Once those had stopped, stand-ins without holds moved their lanes on. At the start, each node then dropped holds that its own lane had passed.

**Fix.** The sink places its holds [on every node](../holds-on-every-node.md), so whoever leads a lane has them. A node drops a restored hold only once all lanes have passed it.

**Tests.** `HoldsOnAllNodesTest.aBacklogOutlivesAllHoldersOfItsLaneStoppingInTurn`.

**Cost.** See [the decision](../holds-on-every-node.md#cost).
