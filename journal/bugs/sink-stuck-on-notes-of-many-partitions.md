# The Kafka sink stopped for good when one poll had refusals in over about 370 partitions

**How it showed.** One task read 480 quiet partitions. The connector was paused for longer than the horizon, and each partition got one record. After that no offset moved, no record counted, and there was no dead letter.

**Found by.** A tester who attacked the fixes of [sink-note-written-to-new-topic](sink-note-written-to-new-topic.md) and [sink-dead-letters-count-after-ignore-changes](sink-dead-letters-count-after-ignore-changes.md), on real processes. Together they caused it.

**Cause.** A note of refusals took about 2,800 bytes, and Kafka writes a commit as one batch, of at most 1 MB. The same poll was tried for ever. The worker's own commit, which carries the notes on, had the same fault.

**Fix.** The filters in a commit share about 200 KB. Each is folded in half until it fits, so it still passes every record that was refused. Several smaller commits would not do, since the worker commits all of a task's partitions at once.

**Test.** `RefusalNotesTest.everyCommitOfAThousandPartitionsFitsInOneBatchAndTheirNotesStillCover`.

**Cost.** With over 64 partitions to a task, a note covers more records by chance: with 1,024 it has a sixteenth of the bits. Those are looked up and not sent, which matters only on a topic that was made again.
A note now names its filter's size.

**What it can't do.** Each partition still takes up to about 250 bytes, with the names of its topic and group, so a task with several thousand partitions needs a larger `max.message.bytes` on `__consumer_offsets`.
