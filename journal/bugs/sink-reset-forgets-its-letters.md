# A dead letter can count after the connector's offsets are reset

**How it showed.** After a reset, 46 records counted that had been `in-the-future` letters. So did a `malformed` one, once its field was ignored.

**Found by.** An independent tester of the clients and connectors, on real brokers, workers and nodes.

**Cause.** A letter is kept from counting by [a note](sink-dead-letter-also-counts.md) until the offset has passed it, and by the offset from then on. A reset removes both.

**Fix.** [The intake](../kafka-intake.md) copies each offset to a second consumer group, in the same transaction as any letters, and never begins before that copy. A reset can move an offset on, but not back. To read a topic again takes another name.

**What it does not cover.** Whoever resets the second group too, or lets both expire, has a new intake. No fix is possible: Kafka and the cluster are then just as they are for an intake that has never run, once retention has removed the letters, and such an intake must read the topic from its start.

**Tests.** `LongerIgnoreListTest.aRecordThatHasItsLetterIsNotReadAgainAfterACrashOrAReset`, `BookmarksTest`, and on a real broker `KafkaCommandTest`.
