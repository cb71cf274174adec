# A Kafka sink whose heap is too small never catches up after an outage (open)

**How it shows.** After an outage longer than the horizon, every further record without a stamp is a `past-horizon` dead letter. It takes more records during the frontier's lag than the task may keep:
with one task, Connect's default heap of 2 GB and small records, about 500,000, which is 10,000 a second behind a hold of 50 s. No dead letter counts, and the worker's log asks for a larger heap.

**Found by.** Reading the code, while fixing [sink-never-catches-up-at-its-bound](bug-sink-never-catches-up-at-its-bound.md).

**Cause.** As there. Without a bound, the worker would run out of memory instead.

**Why it is open.** Connect takes a dead letter only as the whole record. A task could keep just the offsets and read those records a second time, but its holds rest on a consumer that only moves forward.
Moving its own hold further would not help against `grace` or another task's hold.

**Test.** `LateRecordsTest.aTaskCatchesUpHoweverSmallItsHeap`, which is expected to fail.
