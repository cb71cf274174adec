# The Kafka sink wrote the old topic's note of a refusal onto a topic that was made again

**How it showed.** A record from a fast clock was in the worker's last fetch when the worker stood still and the topic was made again. The task woke, refused it, and committed its note on the new topic. All 100 good records that followed were dead letters, with `in-the-future`.

**Found by.** A tester who attacked the fix of [sink-note-outlives-its-topic](sink-note-outlives-its-topic.md), on real processes.

**Cause.** Offsets are committed by the topic's name, and a note covered whatever lay before its offset and after its time.

**Fix.** A note also has a Bloom filter of the offsets and Kafka timestamps of the records that were refused, and covers only records that pass it. Each refused record does.
The topic's id would not do: a record does not say from which topic of that name it came. Nor would a latest timestamp alone, which may be from the fast clock too.

A record of the new topic still passed that filter by chance: once in 40 if the note had 2,000 records, and mostly if it had over 6,000.

**Second fix.** [The intake](../kafka-intake.md) writes no such notes. A letter is committed with the offset that passes its record, after the topic's id has been confirmed, and an offset that names another topic is void.

**Tests.** `NewTopicTest`, and on a real broker `RemadeTopicTest`.
