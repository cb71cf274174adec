# A dead letter that a converter had caused could also count

**How it showed.** The worker wrote the letter of a record that it could not convert, and Kafka had no note of that. After a crash before the next commit, and with the converter put right, the record would be sent like any other.

**Found by.** An independent tester of the clients and connectors, by reading. The missing note was shown with the worker's own classes. The crash was not run.

**Cause.** The task notes each record that it refuses before the letter is written. The worker writes its own letters while it converts a poll, before the task is called.

**Fix.** `PendingLetters` already stood between the worker and its reporters. It now defers those letters. At the end of `put` the task commits their notes, and then has them written.
Noting them at once would be simpler, but a note's filter may then cover good records of the same poll that have not been sent yet.

**Tests.** `PendingLettersTest.theLetterOfARecordThatTheConverterRefusedFollowsItsNote`.

**Cost.** Two more calls to Kafka for each poll that has such a record. With `errors.tolerance=none`, the record that stops the task gets no letter, so it may count once its cause is put right.

**What it does not cover.** A record that was saved, and is delivered again to a converter that has since been broken, gets a letter although it counts. The task can't look up what it can't read.
