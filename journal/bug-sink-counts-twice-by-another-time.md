# After a change to `tidemark.ignore`, the Kafka sink counted a record again by another of its times

**How it showed.** A producer's `sent` was over two horizons fast, and was ignored, so its records were saved by their Kafka timestamps. The field was taken out of the list, and a record was delivered again when that time had come. It counted a second time.

**Found by.** Reading the code, while fixing [sink-dead-letter-counts-after-field-is-read-again](bug-sink-dead-letter-counts-after-field-is-read-again.md). A test on a real cluster then showed it.

**Cause.** Copies count once only if they have the same `sent`, or are stamped within two horizons of each other. The list decides which time is a record's `sent`.

**Fix.** A task that finds another list in a partition's `SendLimit` notes where the partition ends. A record before that is looked up before it is sent, by each of its times that another list's task may have used and that may lie two horizons before its own. If it is found, it is not sent.
Without the offset, a sink that ignores a useless time would look up every record for ever.

**Test.** `TasksTest.aRecordDoesNotCountAgainByALaterTimeThatWasIgnored`.

**Cost.** After a change to the list, each poll of the backlog that has such records waits for their look-ups, so also through a stall. A `SendLimit` has a fourth number.

**What it can't do.** If the earlier time has been removed by `keep`, or lost, the record is sent: a useless time such as 0 looks the same, and is the usual reason to ignore one.
Nor does the task wait for a copy on its way, since its record would grow late meanwhile. That copy would have to be held up for about a horizon to count as well.

**Still open.** `TasksTest.aRecordDoesNotCountAgainByALaterTimeOnceTheEarlierIsNoLongerKept` and `aRecordDoesNotCountAgainByACopyWithAnotherTimeThatWasHeldUp` are expected to fail. No fix for either has been built.
