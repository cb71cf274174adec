# The Kafka sink did not read a new partition for 5 minutes

**How it showed.** A partition was added to the topic. Its records, all punctual, became `past-horizon` dead letters about 290 s later.

**Found by.** A tester, on real processes.

**Cause.** A consumer looks for new partitions only every `metadata.max.age.ms`, by default ten horizons. Meanwhile the holds of the other partitions moved on.

**Fix.** The task has its consumer look once a second. While a topic has more partitions than the consumer knows of, the holds stay where they are, so they cover the new one until it has its own.

**Test.** `AddedPartitionTest`, with a real worker.

**Cost.** One request for metadata each second and task, which with `topics.regex` is for all topics. It uses another private field of Kafka's. The holds [did not wait long enough, nor for a new topic](sink-hold-passes-added-partition.md).
