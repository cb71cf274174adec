# The Kafka sink moved its hold past partitions that it had not read yet

**How it showed.** After a restart of a worker with 16 partitions, over a third of the stamped records became dead letters with `frontier-passed`.

**Cause.** A consumer hands out a backlog partition by partition. The sink counted the time spent on one as the others' silence, and took a
silent partition to have reached the present. That was also wrong for an idle partition that got records while a `put` was slow.

**Fix.** Silence starts again whenever most recent records are stale by their Kafka timestamps, or the task has stood still. A silent
partition advances only with a fresh or empty poll, and only as far as that shows. A task can't see its consumer's lag, so one unreachable broker
among several still looks like its partitions' silence.

**Test.** `TasksTest.aPartitionThatWaitsForItsTurnInABacklogKeepsItsHold`, and `StreamProgressTest`.

**Cost.** While the sink is behind, or most producers' clocks are slow by more than `tidemark.hold.ms`, an idle partition delays finals, by up to a horizon.
