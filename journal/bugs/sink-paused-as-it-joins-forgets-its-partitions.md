# A Kafka sink that was paused as it got its partitions ignored their notes, and committed no offsets

**How it showed.** A record from the future was a dead letter, and the worker was killed. The connector was paused while the new task's consumer fetched its committed offsets, and then resumed.
The dead letter was sent and counted. The task ran on, but its committed offset stayed at 1 of 12.

**Found by.** A tester who attacked the clients and connectors, with a proxy that delayed that one request.

**Cause.** A pause wakes the consumer. That ends the worker's rebalance callback before it has noted the positions or called `open`, and the callback is repeated with no partitions.
The task then got records of a partition whose notes it had not read, and the worker ignored that partition's offsets.

**Fix.** Each `put` first compares the task's partitions with the consumer's. It opens one that it lacks, and has the worker seek to its first record that was not taken, which makes the worker accept its offsets again.
Failing the task would have been simpler, but records grow late until someone restarts it. A forced rebalance does not give the partitions anew under every assignor.

**Tests.** `RebalanceTest.aPartitionThatTheWorkerNeverOpenedIsReadAgainWithItsNotes` and `anIdlePartitionThatTheWorkerNeverOpenedIsOpenedOnceItHasAPosition`.

**Cost.** A copy of the assignment for each poll. With `group.protocol=consumer` the assignment also changes between polls, so there such a partition is noticed only with its first record, and has no hold of this task until then.
