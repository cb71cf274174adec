# The Kafka sink committed past records that it never saved, if a rebalance came while it retried them

**How it showed.** Tidemark was down, so two tasks retried 100 records. The connector was paused, and one task was restarted. The other then committed offsets, though nothing was saved.
After one more restart, 68 of the records counted, and there was no dead letter. Without a pause, a larger `fetch.min.bytes` did the same.

**Found by.** A tester who attacked the sink with rebalances during an outage, on real processes.

**Cause.** When partitions are revoked, Kafka's worker drops the records that it is retrying, but keeps their offsets. It takes those for delivered once any `put` returns,
even an empty one before the records have been fetched again. `preCommit` trusted them.

**Fix.** If a partition is opened while the task is retrying, the task notes where the consumer stands. It commits no more than that until a `put` with records of that partition has returned.
The first retried record would be no safe limit, since late records before it are fetched again too. Leaving the partition out would let the worker commit it without its notes.
The worker does that too if it is given an offset beyond its own, as when another task has gone further meanwhile. Then the task gives no offsets at all, nor if it can't tell where the consumer stands.

**Tests.** `noOffsetIsCommittedPastRecordsThatWereBeingRetriedAtARebalance` and `theOffsetOfARetryDoesNotUndoWhatAnotherTaskHasCommittedMeanwhile`.

**Cost.** Such a partition's offset stands until the task gets a record of it, or until the next rebalance. In the last two cases all of the task's offsets do. Records are saved meanwhile.
