# Deleting one of a Kafka sink's topics stopped it for a minute

**How it showed.** A sink read `events.*`, and one such topic, which never had a record, was deleted. The task read nothing for 60 s, and 302 of 750 punctual records of another topic became `past-horizon` dead letters.

**Found by.** A tester who attacked the sink's handling of topics that are made again, on real processes.

**Cause.** The deletion starts a rebalance, in which the worker commits what the task gives it, and waits. Kafka's consumer retries a commit for an unknown topic until `default.api.timeout.ms` has passed.
With the cooperative assignor, an idle topic did this only since [its offset names its id](sink-fence-commits-old-offset-on-new-topic.md). Leaving the partition out does not help: the worker puts its last offset back.

**Fix.** If the consumer no longer knows one of a commit's topics, the task commits the other partitions itself, within 5 s, and gives the worker none.

**Test.** `RefusalNotesTest.theWorkerIsGivenNoCommitThatHasADeletedTopicButTheOthersAreCommitted`. On real processes 750 of 750 now count, with the default assignor and with the cooperative one.

**Cost.** If that commit fails, records are read again, as after a crash.

**Still open.** The task goes by the consumer's metadata. If a topic is deleted during a rebalance, before the consumer has heard of it, the worker is still given that topic to commit.
`RefusalNotesTest.theWorkerIsGivenNoCommitThatHasATopicOfWhoseDeletionTheConsumerHasNotHeard` shows that with fake offsets, and is expected to fail.
That the stall then follows is from reading: this race has not been run against a real Kafka. A short `consumer.override.default.api.timeout.ms` bounds it.
