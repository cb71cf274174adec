# When a broker froze, the Kafka sink's holds moved on before producers had resent

**How it showed.** One of three brokers got SIGSTOP. The holds moved on after 25 s, and a producer with Kafka's defaults resent after 30 s. About 245 records that Kafka confirmed were `frontier-passed`.

**Found by.** An independent tester of the clients and connectors, on real brokers, workers and nodes.

**Cause.** Producers got 4 s after trouble in Kafka. That fits a killed process, whose connections are reset. With a silent leader, a producer waits for `request.timeout.ms`, 30 s, however soon the election was.
One that was idle still has the old leader in its metadata for `metadata.max.age.ms`, 5 minutes, and begins that wait with its next record.

**Fix.** `LostBrokers`, which now [watches every broker](frozen-coordinator-turns-records-into-dead-letters.md), notices a leader's epoch that has changed across 3 s or more without an answer. The holds then trail by 35 s more, until the task has read what Kafka got up to 35 s after the old leader is back in sync, or in the next 335 s if it is not.
A task that is new to a partition can't know what it missed, so it does the same if a replica is out of sync.

Standing still for 35 s once would have passed the reproduction, but would lose the idle producer's records.

**Tests.** In `StreamProgressTest`: `producersGetTheirRequestTimeoutForAsLongAsTheyMayStillSendToASilentLeader` and `aTaskThatStartsWhileAReplicaIsMissingTakesItForALostLeader`.
`aLeaderThatDoesNotKnowThatItIsDeposedHidesNoBacklog` expected the holds back at the present 10 s after such a fault, which was this bug. It now requires the 35 s, and then the same.

**Cost.** After a broker's crash, finals come 35 s later for up to 335 s. At first that included [a process that was stopped or killed](stopped-broker-delays-finals.md).

**What it does not cover.** A producer with a longer `request.timeout.ms` than the default needs a longer `tidemark.hold.ms`. The sink can't see producers' settings. With a horizon of 30 s, no hold can save a record that is resent after 30 s.
