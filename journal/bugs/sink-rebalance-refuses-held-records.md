# A partition that moved to another task left its hold behind

**How it showed.** One of two workers was killed. What came to its partition until the rebalance became dead letters with `frontier-passed`.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** A hold belonged to a task, and each task chose its own node. A task that was cut off for 2 s also left its node, and its hold.

**Fix.** Each partition has a hold. A task that gets a partition, or fails to renew, asks the nodes for its holds with the new call `FIND_HOLD`,
and goes on where they reach furthest back. It waits 2 s for a node that is silent while others answer. The period of renewal is now on the monotonic clock.

**Test.** `HoldHandOverTest.aPartitionTakesItsHoldToATaskThatWouldHaveChosenAnotherNode` and `MovingHoldTest.aPartitionsNextTaskFindsItsHoldOnAnyNode`.

**Cost.** Two new frames, so nodes must be upgraded before the sink. Ten calls a second for each partition, rather than for each task, and at most
1,024 partitions to a task. A connector's tasks in one region start on the same node.
