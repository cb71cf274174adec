# A broker that was down in a rebalance failed the sink for good

**How it showed.** A task got a partition whose only broker was down for longer than `default.api.timeout.ms`, here 10 s. It failed, and stayed so when the broker was back. Unless an operator restarts it within the horizon, all of its records become dead letters.

**Found by.** Reading, and then a run on real brokers, workers and nodes.

**Cause.** The worker asks for each new partition's position before it tells the task, and does not catch a timeout.

**Fix.** `PatientRebalance` keeps such a partition from the worker, and the task opens it once it has a position. Having the worker ask again [could hang the task](deleted-topic-hangs-the-sink.md).

**Test.** `BrokerDownInRebalanceTest`, with real brokers and a worker.

**Cost.** It sets one more private field, of the consumer. The task reads none of its partitions meanwhile.
