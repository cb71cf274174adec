# A reseating left out a member that came back with more entries

**Found by.** An independent tester of [the reseating](../joining-lanes.md), by reading, before it was released.

**How it showed.** Only in a simulated cluster. A learner had the best copy of a joining node's lane, and was down and declared gone when the lane was reseated. It then came back with its disk.
Two members now had different committed entries under one number. The lane may put events under those numbers, which the returned copy lacks. No wrong answer was shown.

**Cause.** The reseating did not wait for a member that was declared gone. But a declaration ends when the node runs again, and nothing cuts its copy.

**Fix.** It waits for those too. Only a removal makes sure that a node is not listened to again.

**Cost.** The node stays joining until that member has been removed or started, if need be with an empty disk. Finals go on meanwhile. If 0.4.0 has activated the node, they stand still until that member has been started.

**Test.** `LaneReseatingTest.aLearnerThatWasDeclaredGoneComesBackWithNoEntryThatTheLaneLacks`.
