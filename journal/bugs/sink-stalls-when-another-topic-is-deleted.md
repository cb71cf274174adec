# Deleting one of a Kafka sink's topics stopped it for a minute

**How it showed.** A sink read `events.*`, and one such topic, which never had a record, was deleted. The task read nothing for 60 s, and 302 of 750 punctual records of another topic became `past-horizon` dead letters.

**Found by.** A tester who attacked the sink's handling of topics that are made again, on real processes.

**Cause.** The deletion starts a rebalance, in which the worker commits what the task gives it, and waits. Kafka's consumer retries a commit for an unknown topic until `default.api.timeout.ms` has passed.
With the cooperative assignor, an idle topic did this only since [its offset names its id](sink-fence-commits-old-offset-on-new-topic.md). Leaving the partition out does not help: the worker puts its last offset back.

**First fix.** If the consumer no longer knows one of a commit's topics, the task commits the other partitions itself, within 5 s, and gives the worker none.

On real processes 750 of 750 then counted, with either assignor. But the task went by the consumer's metadata, so a deletion that the consumer had not heard of still reached the worker.

**Fix.** The task makes every commit itself, within 5 s, and `preCommit` always returns an empty map. `WorkerSinkTask.commitOffsets` then commits nothing.
That also ended two other special cases, in which the worker filled in offsets of its own. Requiring a short `default.api.timeout.ms` would only have shortened the stall.
That timeout must still fit the horizon, since the worker also waits that long for the position of a partition that it has just been given.

**Test.** `DeletedTopicTest`, on a real broker and worker. Its first version passed without the fix, probably because a consumer that is polling hears of a deletion at once. It now deletes the topic while the task is inside `put`,
and times out if the worker commits. It also found [a second stall](sink-hold-of-deleted-topic-stalls-finals.md).

**Cost.** If a commit fails, records are read again, as after a crash. The worker does not learn of the commits, so its metric `sink-record-active-count` no longer falls.
