# The Kafka sink counted records twice if `tidemark.ignore` was changed and the offsets were reset

**How it showed.** A producer's `sent` was 80 s fast, and was ignored, so 10 records counted by their Kafka timestamps. The operator stopped the connector, took `sent` out of the list,
reset the offsets, and resumed it 63 s later. The records counted 20 times, with no dead letter.

**Found by.** A tester who attacked the fix of [sink-counts-twice-by-another-time](sink-counts-twice-by-another-time.md), on real processes.

**Cause.** A reset removes the partition's `SendLimit`, which has the earlier list. A task that found no limit took it that there had been no other list, and looked nothing up.

**A first fix was undone.** In ea683021 a task that found no limit looked up the partition's records by their earlier times before it sent them. But a first start looks the same as a reset,
and a Kafka timestamp, being cut to milliseconds, is nearly always earlier than `sent`. So each poll of a new sink waited for a look-up. A tester saw 2,500 records a second in place of 12,000,
and 48,084 of a fresh backlog of 120,000 became dead letters. That was worse than this bug.

**Fix.** The same rule again, now that [ordinary records need no look-up](sink-changed-list-look-ups-make-backlog-late.md): a task that finds no limit takes it that another list may have sent all that is in the partition.

**Test.** `IgnoredTimesTest.aRecordDoesNotCountAgainByALaterTimeWhenTheOffsetsAreResetToo`.

**Cost.** One more question to Kafka for each partition's first records. Measured as on that page, a task without a limit took 19,300 records a second of an ordinary backlog, and 19,500 with an ignored `sent` of 0.
With `sent` 3 s fast it took 16,500, and 14,300 with one that was 5 s slow and ignored. All records counted.
But if most records have an unused time between the cluster's start and a horizon ago, the first backlog is looked up, at 5,700 a second where it was about 25,000. A large one may then grow late: raise `tasks.max`.

**Since then** the list [can no longer name a time](../event-time-behind-kafka.md), and the code and tests for a record with several times are gone.
