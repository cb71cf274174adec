# The Kafka sink counted records twice if `tidemark.ignore` was changed and the offsets were reset

**How it showed.** A producer's `sent` was 80 s fast, and was ignored, so 10 records counted by their Kafka timestamps. The operator stopped the connector, took `sent` out of the list,
reset the offsets, and resumed it 63 s later. The records counted 20 times, with no dead letter.

**Found by.** A tester who attacked the fix of [sink-counts-twice-by-another-time](bug-sink-counts-twice-by-another-time.md), on real processes.

**Cause.** A reset removes the partition's `SendLimit`, which has the earlier list. A task that found no limit took it that there had been no other list, and looked nothing up.

**Fix.** A task that finds no limit notes where the partition ends, as one does that finds another list. Records before that are looked up by their earlier times before they are sent.

**Test.** `TasksTest.aRecordDoesNotCountAgainByALaterTimeWhenTheOffsetsAreResetToo`.

**Cost.** A first start looks the same as a reset. So a task asks Kafka once for the end of each partition that has no limit. Of the records that are there by then, those with a time
earlier than the one in use wait for a look-up, also through a stall. No format changes.
