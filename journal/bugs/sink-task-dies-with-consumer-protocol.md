# With `group.protocol=consumer`, a Kafka sink's task failed for good in a rebalance

**How it showed.** A topic was made again, or a second task joined. The task failed with `UnsupportedOperationException`, and its records grew late until someone restarted it.

**Found by.** A tester who attacked the sink's handling of topics that are made again, on real processes.

**Cause.** It is a bug of Kafka 4.4.0. The worker's metrics keep the map of the last commit, which the new consumer gives as unmodifiable, and remove revoked partitions from it.

**Fix.** The task refuses to start with any protocol but `classic`, which is Kafka's default, and names the setting. So it fails at once, and not at some later rebalance.
To avoid Kafka's bug, the task would have to make every commit itself, or write to the worker's private fields.

**Test.** `WorkerSettingsTest`.

**Cost.** The sink can't use that protocol. On a worker that sets it for all, add `consumer.override.group.protocol=classic`.
