# The Kafka sink took a high watermark that stood still for silence

**How it showed.** With three real brokers, one follower was killed. The sink's hold went on following the clock, and 9 s later 320 of 1,316 good records became dead letters with `frontier-passed`.

**Found by.** A tester, on real processes.

**Cause.** Kafka gives the high watermark as a partition's end. That stands still while a replica that counts as in sync copies nothing, though the leader has further records and producers have more behind them.
It also stands still while too few replicas are in sync, and the leader refuses records. Either way the partition looked read up and idle.
[Asking every replica for its epoch](sink-trusts-deposed-leader.md) covers a follower that is dead, but not one that still answers the worker.

**Fix.** `PartitionEnds` first asks each leader for the end of its log, which Kafka tells a caller with the replica id of a debugging tool. It answers only once the high watermark has got there, and fails after 1 s.
If the leader says that a replica is out of sync, it also reads the topic's `min.insync.replicas`, and fails if too few are left. After a failure the holds stay, the log says why, and [producers get their 4 s](sink-gives-producers-no-4s.md).

`describeLogDirs` would have needed a right on the whole Kafka cluster. Kafka's eligible leader replicas hint at too few in sync, but that feature may be off.

**Test.** `StuckFollowerTest` has two real brokers and a real worker, and cuts only the follower's link to the leader. One record waits at the leader, and then one at its producer. Without the fix both were missing from their finals.

**Cost.** Finals wait, by up to a horizon, while a follower lags (for up to `replica.lag.time.max.ms`, 30 s by default) and while too few are in sync. Each question describes the topics once more and asks each leader twice more, which makes five or six round trips in a row.
The sink needs the right `DescribeConfigs` on its topics. Without it, finals wait whenever any replica is out of sync.

**What it can't do.** The horizon still applies, and Kafka's default for dropping a follower that lags is as long as the default horizon.
