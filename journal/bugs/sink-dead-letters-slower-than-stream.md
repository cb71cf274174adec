# After a short outage, a Kafka sink that easily carried its stream made dead letters of all of it

**How it showed.** One task got 12,000 records a second, on three cores that also ran the broker and a node. It was paused for 40 s, with a horizon of 30 s. 90 s later it was 53 s behind, and every record was a dead letter.

**Found by.** A tester who attacked the fix of [sink-dead-letters-count-after-ignore-changes](sink-dead-letters-count-after-ignore-changes.md), on real processes. That fix made it worse.

**Cause.** The task made dead letters no faster than records came, so each was past the horizon when it was read. About two thirds of its time went into stack traces, which the worker prints into each letter, and into the notes, for which it made a filter of 2 KB for each record.

**Fix.** A refusal's exception has no stack trace, and a poll makes one filter for each partition.

**Test.** `LateRecordsTest.aDeadLettersReasonHasNoStackTraceForTheWorkerToPrint`. None checks the rate, which depends on the machine. In one run of the same case on a busy machine, the task made up to 20,000 letters a second, and caught up after 80 s.

**Cost.** A letter's header `__connect.errors.exception.class.name` names a subclass of `DataException`.

**What it can't do.** A dead letter still takes a look-up and a write to Kafka, so it is slower than a saved record. A stream between those two rates needs more tasks, as [the documents](../../docs/reference/kafka.md) now say.
