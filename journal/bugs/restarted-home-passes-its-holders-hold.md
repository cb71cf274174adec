# A restarted home moved its lane past a hold that its other holders still had

**How it showed.** A hold was on all three nodes, and was moved on two while the third was down. When that one was back, it refused an event at the hold's time as `frontier-passed`.

**Found by.** An independent tester of the clients and connectors, on real processes.

**Cause.** All lanes had passed the home's own copy, so it dropped that. And a node heeded its holders' notices only in another's lane.

**Fix.** A home heeds them in its own lane too, [whenever it takes that back](paused-home-passes-the-hold.md). At first it did so only for the holds that it had found on its disk. It keeps its old copies for its first second as a leader, so that the notices have come.
To heed them always would let a hold on one node count in other nodes' own lanes, which the guarantees exclude.

**Test.** `HoldsThroughRestartsTest.aHomeThatMissedAMoveKeepsItsLaneBackForAsLongAsTheOtherHoldersDo`.

**Cost.** A node that restarts with outdated holds may delay finals by that second.
