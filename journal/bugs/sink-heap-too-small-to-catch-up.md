# A Kafka sink whose heap was too small never caught up after an outage

**How it showed.** After an outage longer than the horizon, every further record without a stamp is a `past-horizon` dead letter. It takes more records during the frontier's lag than the task may keep:
with one task, Connect's default heap of 2 GB and small records, about 500,000, which is 10,000 a second behind a hold of 50 s. No dead letter counts, and the worker's log asks for a larger heap.

**Found by.** Reading the code, while fixing [sink-never-catches-up-at-its-bound](sink-never-catches-up-at-its-bound.md).

**Cause.** As there: each late record was kept until the frontier ruled out a copy on its way. But most of a backlog has never been sent before, and has no such copy.

**Fix.** The task now knows [what earlier tasks may have sent](sink-copy-follows-dead-letter-after-clock-step.md), and what it has sent itself without a definite receipt. One look-up settles a `past-horizon` record that is later than both.
So only records from up to a horizon after the outage began wait for the frontier. They may still fill the task, but only once, until the frontier is two horizons past that moment.

**Tests.** `LateBacklogTest.aTaskCatchesUpAfterAnOutageHoweverSmallItsHeap`, `aRecordPastTheHorizonWaitsForTheFrontierIfAnEarlierTaskMayHaveSentIt`, and `LateRecordsTest.aTaskCatchesUpHoweverSmallItsHeap`.
A real worker with a heap of 384 MB and 3,000 records a second, under a horizon of 60 s and a `grace` of 50 s, caught up 70 s after a pause of 105 s.

**Cost.** Such a letter does not wait for a copy of the same event that someone else has sent, such as another task. That copy could still be saved only by a node whose clock is behind that of the node which refused the record.

**What it can't do.** Each late record still takes a look-up, so a task catches up only if those are quicker than its producers. In a worker that hides its consumer, all records wait as before.
