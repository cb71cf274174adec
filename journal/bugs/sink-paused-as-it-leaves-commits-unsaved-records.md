# A Kafka sink that was paused as it gave up a partition later committed past records that were never saved

**How it showed.** The node was down, and a task was retrying 20 records. A rebalance gave their partition to another task, and the connector was paused during that rebalance's commit.
When the first task was later restarted, it committed the end of that partition. The 20 records neither counted nor were dead letters. That broke P6 and P101.

**Found by.** A tester who attacked the fix of [sink-paused-as-it-joins-forgets-its-partitions](sink-paused-as-it-joins-forgets-its-partitions.md), with a proxy that delayed that one request.

**Cause.** As a task stops, the worker asks it for the offsets of partitions that it has given up too, and the task gave them back unchanged. As a rule the worker then ignores those.
But the pause had ended its callback before it forgot the partition.

**Fix.** If it is asked about a partition that it does not have, the task commits its own partitions itself, and gives the worker none.
Leaving that one out is not enough: the worker would commit its last offset for it, over the next task's offset and notes.

**Test.** `RebalanceTest.noOffsetIsCommittedForAPartitionThatTheTaskHasGivenUp`.

**Cost.** After a rebalance, the commit of a task that stops is often its own. That is not tried again if the order to stop interrupts it, and is not made in a worker that hides its consumer.
Records since the last commit are then read again, as after a crash.
