# A Connect worker that wakes from a pause makes `in-the-future` dead letters count (open)

**How it shows.** One producer's clock is 3 s fast, and one of two workers stands still for 14 s. The other takes its partitions, and makes dead letters of the fast records. The first wakes, and the same records count: 36 in one run. That breaks P101.

**Found by.** A tester who attacked the fix of [sink-dead-letter-also-counts](bug-sink-dead-letter-also-counts.md), on real processes.

**Cause.** `RefusalNotes` reads a partition's note once, when it is assigned. The woken consumer goes on fetching until it learns that it was thrown out. Its task judges those records by the present clock and its old notes, and sends them.

**Not fixed.** No fix has been tried yet. One that might do: after each reading of the clock, and before it sends by that reading, the task commits an offset, which Kafka refuses from a consumer that was thrown out.

**Test.** `TasksTest.aDeadLetterFromTheFutureDoesNotCountWhenATaskThatLostItsPartitionWakes` is expected to fail. Its stand-in for Kafka refuses no commit, which that fix would need.
