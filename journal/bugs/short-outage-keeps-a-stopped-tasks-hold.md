# A node that was down for seconds while an intake stopped stalled all finals

**Found by** an independent tester of [the fix for a stopped intake](stopped-intake-leaves-its-topics-uncovered.md), on real processes.

**How it showed.** Two processes of one name had different topics. One stopped in order while a node was down, and that node was back a few seconds later.
Finals stood still, though the other process ran. They trailed by 62 s when the run ended, and `status` named the hold for the stopped one's topics. That was so in 2 of 2 runs. With the node down for 30 s, they trailed by 5 s.

**Cause.** The node missed the lift, and restored the hold. It drops one that all lanes have passed, but they trail by `tidemark.hold.ms`, and had not got so far. The task that would have told it again was gone.

**Fix.** The pattern that a task leaves now comes with the name of the hold that it replaces. A node that lacks the pattern has missed the stop, so each remaining task lifts the hold there, once.
The pattern covers those topics meanwhile. A task that has come back places its hold again in its next round, and has it on the other nodes.

**Cost.** A stopped task leaves one or two more holds.

**Test.** `MissedHoldsTest.aNodeThatMissedATasksStopIsRidOfItsHoldByAnother`.

## A second reading

On real processes, an intake stopped while a node was down, came back, and crashed. Its hold stayed on the two nodes that had the pattern. Its topic was then made, and all 20 punctual records counted.
