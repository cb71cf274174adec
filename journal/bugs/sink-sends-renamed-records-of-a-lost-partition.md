# The Kafka sink sent records of a partition that it had lost, if a transform renamed their topic

**How it showed.** A task was retrying a record when its partition was taken away. Given that record again, it saved it, although the partition's next task had refused it, and it overwrote that task's note.

**Found by.** An independent tester of the clients and connectors, by reading Kafka's source. It was shown with a test that plays the worker, and not on a real one.

**Cause.** Kafka's `WorkerSinkTask.onPartitionsRemoved` drops the records under retry by their topic's name after transforms. With `RegexRouter` it keeps them, and the task relied on their being dropped.

**Fix.** The task remembers which of the records under retry belong to partitions that it has closed, and drops them itself.

**Tests.** `RebalanceTest.retriedRecordsOfAPartitionThatWasTakenAwayAreLeftToItsNextTask`.

**Cost.** None.
