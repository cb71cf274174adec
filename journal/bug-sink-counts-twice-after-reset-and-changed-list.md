# The Kafka sink can count records twice if `tidemark.ignore` is changed and the offsets are reset (open)

**How it showed.** A producer's `sent` was 80 s fast, and was ignored, so 10 records counted by their Kafka timestamps. The operator stopped the connector, took `sent` out of the list,
reset the offsets, and resumed it 63 s later. The records counted 20 times, with no dead letter.

**Found by.** A tester who attacked the fix of [sink-counts-twice-by-another-time](bug-sink-counts-twice-by-another-time.md), on real processes.

**Cause.** A reset removes the partition's `SendLimit`, which has the earlier list. A task that found no limit took it that there had been no other list, and looked nothing up.

**A fix was undone.** In ea683021 a task that found no limit looked up the partition's records by their earlier times before it sent them. But a first start looks the same as a reset,
and a Kafka timestamp, being cut to milliseconds, is nearly always earlier than `sent`. So each poll of a new sink waited for a look-up. A tester saw 2,500 records a second in place of 12,000,
and 48,084 of a fresh backlog of 120,000 became dead letters. That was worse than this bug.

**Left to try.** Look up only by times that are earlier by more than some margin, or do not wait for the look-up's barrier. Either would also speed up the backlog after a change of the list, which pays the same price.

**Test.** `TasksTest.aRecordDoesNotCountAgainByALaterTimeWhenTheOffsetsAreResetToo` is expected to fail.
