# The Kafka sink moved its hold past partitions that it had not read yet

**How it showed.** After a restart of a worker with 16 partitions, over a third of the stamped records became dead letters with `frontier-passed`.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** A consumer hands out a backlog partition by partition. The sink counted the time spent on one as the others' silence, and took a
silent partition to have reached the present. That was also wrong for an idle partition that got records while a `put` was slow.

**Fix.** At first, silence started again whenever most recent records were stale by their Kafka timestamps. That missed one unreachable broker among several, so the task now
[compares its consumer's positions with the partitions' ends](sink-takes-unreachable-broker-for-silence.md).

**Test.** `HoldProgressTest.aPartitionThatWaitsForItsTurnInABacklogKeepsItsHold`, and `StreamProgressTest`.

**Cost.** While the sink is behind, so are finals, by up to a horizon.
