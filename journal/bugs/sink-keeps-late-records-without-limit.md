# The Kafka sink kept any number of late records in memory

**How it showed.** In a test, a task went on taking records while 100,000 late ones waited for the frontier. Each takes about 1.5 KB, and a horizon's worth may be more than a worker's heap. No real worker was seen to run out.

**Found by.** A tester who attacked the fix of [sink-never-catches-up-behind-its-hold](sink-never-catches-up-behind-its-hold.md). That fix caused it.

**Cause.** Records that waited only for the frontier were bounded by time, and not by number.

**Fix.** A task that keeps 100,000 takes no more. That alone would have it wait for its own hold again, so the hold then moves as far as half of those records need.

**Test.** `LateRecordsTest.noMoreThanSoManyAreKeptThoughAllWaitOnlyForTheFrontier` and `LateBacklogTest.aTaskThatKeepsTooManyLateRecordsDoesNotWaitForItsOwnHold`.

**Cost.** A hold that gives way may make stamped records of the backlog late, and they become dead letters. A full task may also wait for another's hold, for up to a horizon. The limit counts records, so large ones take more than 150 MB.
It was [too low to catch up behind a deep hold](sink-never-catches-up-at-its-bound.md), and now grows with the heap.
