# An old topic's note of many refusals refused good records of a new topic

**How it showed.** A note of 6,000 refusals had been committed on a topic that was made again. It covered good records of the new topic, which would have become `refused-before`.

**Found by.** It was known as the limit of [an earlier fix](sink-note-written-to-new-topic.md), and was shown with a test of `RefusalNotes`.

**Cause.** Only a Bloom filter told the two topics' records apart, and it fills up. The offset has since come to name its topic, but the note was read, and carried on, whatever it named.

**Fix.** Once a task has started over on the new topic, a note that names another is void.

**Tests.** `StaleNoteTest`.

**Cost.** None.
