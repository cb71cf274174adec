# A change to the Kafka sink's `tidemark.nodes` lost its holds

**How it showed.** A task was started again with another node's address. It placed new holds on another node, and a record that the old ones covered became a dead letter.

**Found by.** Not recorded. It is among [the suspects](../suspects/clients.md).

**Cause.** A hold's name came from the connector's name, nodes and region, to tell it from a connector of the same name in another region.

**Fix.** It comes from the connector's name and the id of the Kafka cluster, as its offsets do.

**Test.** `HoldHandOverTest.aConnectorThatIsGivenOtherNodesFindsItsHolds`.

**Cost.** A task with a hold waits for one more answer from Kafka as it starts. It does not find the holds of an earlier version.
