# The Kafka sink made dead letters of a topic that was made again

**How it showed.** A topic had 200 good records and one from a fast clock. It was deleted and made again while the worker stood still for a moment. All 100 good records that followed were dead letters, with `in-the-future`.

**Found by.** A tester suspected it, and real processes showed it.

**Cause.** The [note of a refusal](sink-dead-letter-also-counts.md) covers the offsets before it, and left the task's memory only in a rebalance. There is none if the consumer never sees the topic missing.

**Fix.** When a record comes that lies before its partition's note, the task reads the note from Kafka again. Kafka deletes it with the topic.

**Test.** `NewTopicTest.aNoteOfARefusalDoesNotOutliveItsTopic`.

**Cost.** One more call to the group's coordinator for each poll that repeats records before a note.
