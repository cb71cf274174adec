# A node that was down when an intake stopped hid that intake's topics from the others

**Found by** an independent tester of [the fix for a stopped intake](stopped-intake-leaves-its-topics-uncovered.md), on real processes.

**How it showed.** Two processes of one name had different topics. The node that the first sent to was down while the second stopped in order, and came back 30 s later.
One of the second's topics was then made, and got 20 punctual records. All 20 were `frontier-passed` letters, in 2 of 2 runs. With no node down, all counted.

**Cause.** A task asked only its own node which patterns were left, and forgot the others' answers when it went back to that node.

**Fix.** It asks every active node, and heeds a pattern that any of them has. What a silent node has said counts only until another answers, since nobody could lift it there.

So one node's pattern now reaches all tasks. A restart gives each hold another horizon, and no frontier ever passes these, so a node that was away for days would have brought a pattern back that had been given up.
It now drops such a hold once all lanes have passed the time at which that would have lapsed.

**Cost.** One `LIST_HOLDS` for each node, where there was one, beside each round of moves on those nodes.

**Tests.** `MissedHoldsTest.aTaskLearnsWhatAStoppedOneHasLeftThoughItsOwnNodeLacksThat`, and `HoldsTest.aRestoredHoldThatStopsNoFrontierGoesOnceAllLanesHavePassedItsLapse`.
