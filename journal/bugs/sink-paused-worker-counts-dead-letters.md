# A Connect worker that woke from a pause made `in-the-future` dead letters count

**How it showed.** One producer's clock is 3 s fast, and one of two workers stands still for 14 s. The other takes its partitions, and makes dead letters of the fast records. The first wakes, and the same records count: 36 in one run. That broke P101.

**Found by.** A tester who attacked the fix of [sink-dead-letter-also-counts](sink-dead-letter-also-counts.md), on real processes.

**Cause.** `RefusalNotes` reads a partition's note once, when it is assigned. The woken consumer goes on fetching until it learns that it was thrown out. Its task judges those records by the present clock and its old notes, and sends them.

**Fix.** After each reading of the clock, and before it sends by that reading, the task commits a partition's offset again, unmoved. Kafka refuses that from a consumer that was thrown out.
So a task sends only by readings that are older than any of its successor's, and what those let be sent is never far ahead for the successor. Reading the notes again would not do, since the successor may write its note later.

**Test.** `aDeadLetterFromTheFutureDoesNotCountWhenATaskThatLostItsPartitionWakes`, and `aTaskThatStandsStillJustAfterACommitSendsNothingThatWasThenInTheFuture` for the order of the two steps.
With real workers, no dead letter counted in three pauses.

**Cost.** Each reading waits for two round trips to the group's coordinator, and adds a commit: up to four a second for a task with fresh stamped records, and one a horizon without stamps (not measured).
While the coordinator is away, such records wait, and without a hold they may become late. In a version of Kafka that hides its consumer there is no such check, as there is no note.
