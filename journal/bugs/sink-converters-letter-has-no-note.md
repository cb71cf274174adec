# A dead letter that a converter had caused could also count

**How it showed.** The worker wrote the letter of a record that it could not convert, and Kafka had no note of that. After a crash before the next commit, and with the converter put right, the record would be sent like any other.

**Found by.** An independent tester of the clients and connectors, by reading. The missing note was shown with the worker's own classes. The crash was not run.

**Cause.** The task notes each record that it refuses before the letter is written. The worker writes its own letters while it converts a poll, before the task is called.

**Fix.** [The intake](../kafka-intake.md) calls the converter itself, and commits every letter with the offset that passes its record.

A typed record that was saved, and comes again after a crash to a converter that fails, can't be looked up. [It waits](../converter-failures.md).

**Tests.** `ConverterFormatTest` and `ConverterOutageTest`.
