# A record that the Kafka sink had dead-lettered as `in-the-future` counted after a crash

**How it showed.** A record stamped 3 s ahead became a dead letter. The worker was killed before its next offset commit, and started again. The record was delivered again, was no longer in the future, and counted.

**Found by.** A tester, on real processes.

**Cause.** The sink took `in-the-future` for final, but time undoes it. The dead letter is written at once, and the offset only later, so any delivery in between judged the record anew.

**Fix.** The verdict is made durable before the dead letter. `RefusalNotes` commits the partition's offset again, unmoved, with a note as its metadata: up to which offset the records have been judged,
and the earliest time among those in the future. The task's later commits keep the note until they have passed it. A record that it covers is never sent again, but looked up like a late one:
it counts already, or is a dead letter. Waiting for the record's time would not do, since that may be years ahead. Committing its offset first could lose the dead letter.

**Test.** `FutureRecordsTest.aDeadLetterFromTheFutureDoesNotCountWhenItIsDeliveredAgainInItsTime`. With a real worker that is killed, the record is now a dead letter twice, and does not count.

**Cost.** A poll with such a record waits for two round trips to the group's coordinator, and is tried again while that is away. A task reads its partitions' committed offsets before it sends or commits anything.
After a crash, records under a note are looked up, which is slower than sending them. One of them that is a dead letter for another reason is then called `in-the-future`.
Every sink now uses the worker's private consumer, also without a hold. In a version of Kafka that hides it, the log says so, and no note is written.
