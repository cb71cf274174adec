# An intake that was cut off from the cluster kept its partitions

**How it showed.** One of two processes reached Kafka but no node for 110 s. Finals trailed by the whole horizon, and about 980 of 2,450 punctual records never counted.

**Found by.** An independent tester of the clients and connectors, on real processes.

**Cause.** It went on polling, so Kafka took it for a sound member.

**Fix.** A task that has had no hold, or has failed to send its records, for 10 s [leaves the group](../intake-keeps-counting.md#a-stuck-task) if that has another member. It comes back after 15 s or more, once its hold stands, or at once if the group is empty.
A task whose thread is stuck can't leave by itself. Kafka now throws it out after `tidemark.max.pause.ms`, which the horizon covers, but after 60 s at least and 300 s at most. It used to take 300 s always.

**Cost.** An outage of the cluster of over 10 s causes rebalances, and one task then has all partitions until the others are back. Tasks that get stuck together may all leave, and come back within seconds. A task that holds but can't send takes partitions again every 25 s or so, and delays finals each time.

**Tests.** `MembershipTest`, and `IntakeFaultsTest.anIntakeThatIsCutOffFromTheClusterGivesItsPartitionsUpAndComesBack`.
