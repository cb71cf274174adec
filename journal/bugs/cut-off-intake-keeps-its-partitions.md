# An intake that was cut off from the cluster kept its partitions

**How it showed.** One of two processes reached Kafka but no node for 110 s. Finals trailed by the whole horizon, and about 980 of 2,450 punctual records never counted.

**Found by.** An independent tester of the clients and connectors, on real processes.

**Cause.** It went on polling, so Kafka took it for a sound member.

**Fix.** A task that has had no hold, or has failed to send its records, for 10 s [leaves the group](../intake-keeps-counting.md#a-stuck-task) if that has another member. It comes back after 15 s or more, once its hold stands, or at once if the group is empty.
A task whose thread is stuck can't leave by itself. Kafka now throws it out after `tidemark.max.pause.ms`, which the horizon covers, but after 60 s at least and 300 s at most. It used to take 300 s always.

**Cost.** An outage of the cluster of over 10 s causes rebalances, and one task then has all partitions until the others are back. Tasks that get stuck together may all leave, and come back within seconds. A task that holds but can't send takes partitions again every 25 s or so, and delays finals each time.

**Tests.** `MembershipTest`, and `IntakeFaultsTest.anIntakeThatIsCutOffFromTheClusterGivesItsPartitionsUpAndComesBack`.

## A second reading

Of two intakes on three brokers, one took over from a killed 0.4.0. The other was cut off, the first was paused as well, and later the node was killed. Each of 6,322 sound records counted once.
With `horizon=90s`, the only node was paused for 67 s. Both intakes left and came back six times, and no record was late. Finals trailed by up to 84 s, so little of the horizon was to spare. Each was one run.
