# While one task of the Kafka sink waited for a node, another moved the hold past its partitions

**How it showed.** One of two workers could not reach the cluster for the sink's first 25 s. Both tasks were RUNNING, finals went on, and 197 of 588 records were `frontier-passed`.

**Found by.** An independent tester of the clients and connectors, on real brokers, workers and nodes.

**Cause.** "A member of the group has the partition" was taken for "the partition has a hold".

**Fix.** No answer about the partitions' ends counts until a node has shown a hold for every partition of the sink's topics (`HeldPartitions`). So all holds stay where they are until then, and for 4 s more, in which the new hold reaches the other nodes.

**Tests.** `MissedHoldsTest.aPartitionWhoseTaskWaitsForANodeIsCoveredByTheOtherTasks`, and `StreamProgressTest.nothingMovesWhileSomePartitionHasNoHold`.

**Cost.** Each task makes two look-ups for each partition as it starts. Finals wait for a task that has never reached a node, up to a horizon, and the log of the other workers names its partitions.
