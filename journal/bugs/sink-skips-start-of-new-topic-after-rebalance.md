# The Kafka sink skipped the first poll of a topic that was made again, if a rebalance came just then

**How it showed.** A task with two topics was retrying a record of the second. The first was made again and got 100 records. An incremental rebalance (`CooperativeStickyAssignor`) then took the second away.
The 100 records neither counted nor were dead letters, and the offset was committed past them. That broke P6 and P101.

**Found by.** A tester who attacked the fix of [sink-fence-commits-old-offset-on-new-topic](sink-fence-commits-old-offset-on-new-topic.md), which caused this, on real processes.

**Cause.** After it has asked for a seek, the task drops that partition's records until a `put` returns. It trusted that the worker polls no others meanwhile.
But an assignment ends the worker's pause if no record is left to retry, so the task dropped records from after the seek. It treats [a partition that the worker never opened](sink-paused-as-it-joins-forgets-its-partitions.md) in the same way.

**Fix.** Whenever the task drops a record, it asks for that seek again, so the worker delivers it once more, whenever it was polled.
And until that `put` has returned, the consumer's position does not count as read, so that no hold passes the dropped records. That part was found by reading, and has no test of its own.

**Test.** `NewTopicTest.recordsThatArePolledAfterASeekAndBeforeAPutReturnsAreNotSkipped`. On real processes, 101 of 101 records now count.

**Cost.** In that case one poll is fetched twice.
