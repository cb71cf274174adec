# The Kafka sink wrote the old topic's note of a refusal onto a topic that was made again

**How it showed.** A record from a fast clock was in the worker's last fetch when the worker stood still and the topic was made again. The task woke, refused it, and committed its note on the new topic. All 100 good records that followed were dead letters, with `in-the-future`.

**Found by.** A tester who attacked the fix of [sink-note-outlives-its-topic](sink-note-outlives-its-topic.md), on real processes.

**Cause.** Offsets are committed by the topic's name, and a note covered whatever lay before its offset and after its time.

**Fix.** A note also has a Bloom filter of the offsets and Kafka timestamps of the records that were refused, and covers only records that pass it. Each refused record does.
The topic's id would not do: a record does not say from which topic of that name it came. Nor would a latest timestamp alone, which may be from the fast clock too.

**What is left.** A record of the new topic passes by chance about once in 200,000 if the note has 500 records, once in 40 if it has 2,000, and mostly if it has over 6,000. It is then a dead letter, as before.
The task could also [commit an offset of the old topic on the new one](sink-fence-commits-old-offset-on-new-topic.md).

**Tests.** `NewTopicTest.aNoteThatIsWrittenOntoANewTopicCoversNoneOfItsRecords`, and `RefusalNotesTest`.

**Cost.** A note takes up to 3,300 bytes, not 50. Its format has changed: old notes are still read, but an older task overlooks a new one.
A transform that gives a record another timestamp at each delivery now lets it escape its note.
