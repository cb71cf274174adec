# On a worker with a fast clock, the Kafka sink's hold held nothing back

**How it showed.** The worker's clock was a minute ahead of the cluster's. After a few idle seconds the hold lay in the future, and the next stamped record became a dead letter with `frontier-passed`.

**Found by.** The independent review of b356b388, in its list of suspects, from reading.

**Cause.** A silent partition was taken to have reached the present by the worker's wall clock.

**Fix.** The sink reads the node's clock whenever it moves its holds, and carries that forward on its monotonic clock. It no longer reads its own wall clock.

**Test.** `IdleHoldTest.anIdlePartitionsHoldFollowsTheNodesClockAndNotAFastWorkers`.

**Cost.** Two new frames, `READ_CLOCK` and `CLOCK`, so nodes must be upgraded before the sink. Ten more calls a second for each task.
