# The Kafka sink's holds passed a new partition before any task had it

**How it showed.** With `group.protocol=consumer`, the first punctual records of a new partition became `frontier-passed` dead letters, in 2 of 39 additions. For a new topic the holds did not wait at all.

**Found by.** A tester who attacked the fix of [sink-misses-added-partition](sink-misses-added-partition.md), on real processes.

**Cause.** The holds waited only until the task's consumer knew of the partition. Under that protocol a task is given it up to 5 s later. And a task looked only at the topics of its own partitions.

**Fix.** With each question for the ends, `GroupAssignment` lists the partitions of all the sink's topics. If any is new, it asks the consumer group. The holds stay until a member has that partition, and for 4 s more.

**Test.** `UnassignedPartitionTest`, with a real broker.

**Cost.** A task with a hold makes one more request for metadata for each question, up to ten times a second. With `topics.regex` it makes a second, which lists all topics. Each new partition or topic delays finals by at least 4 s.
