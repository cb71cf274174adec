# A Kafka sink's task without partitions had no hold, so a new one lost its first records

**How it showed.** A sink with `topics.regex` and a hold had run for 15 s before any topic matched. The first punctual records of its first topic were `frontier-passed` dead letters.
So were the first 3 s of a new partition that went to an idle task in another region than the connector's other task.

**Found by.** A tester who attacked the fix of [sink-hold-passes-added-partition](sink-hold-passes-added-partition.md), on real processes.

**Cause.** That fix keeps the holds where they are while a partition has no task. But only partitions had holds, so a task without any kept nothing back on the nodes to which it would send.

**Fix.** Every task also keeps a hold with the connector's own name. A task without partitions asks Kafka as the others do, and moves that hold only as far as all partitions are known to have had a task.
A name for each task would not do: its hold would be left behind when `tasks.max` is lowered.

**Test.** `IdleHoldTest.aTaskWithoutPartitionsLetsFinalsComeAndStillCoversItsFirst`.

**Cost.** One more hold, so a token serves 1,023 partitions. Finals now also wait for a sink that has no partitions, and an idle task asks Kafka and the nodes up to ten times a second.
Tasks in different regions find each other's nodes by that hold, and keep spare holds there too.
