# The Kafka sink stayed on a node that took its holds but refused its records

**How it showed.** Seven nodes, a sink with a hold, and the clock of the sink's node jumped by 5 s. The sink saved nothing more, all finals fell a horizon behind, and then each record became a dead letter:
1,091 of 2,774 in a fault of 50 s. Two healthy spares had the holds.

**Found by.** A tester, on real processes.

**Cause.** The task left its node only when that stopped taking holds, and a node with a wrong clock or a full disk still takes them. The client hid the refusals behind
[another node's `frontier-passed`](java-client-leaves-its-hold.md), which the task tried again for ever. With one node to a region, that other node happens to be a spare, so no test saw it.

**Fix.** When a stamped record is not taken within the client's 5 s, the task turns to a spare that covers it as well as its node did. The spares take turns, so a dead one can't keep it from a healthy one.
It returns to its usual node no sooner than a minute later.

**Test.** `HoldFailoverTest.aBacklogOutlivesANodeThatTakesHoldsButNoRecords`. With real Kafka and the same fault, all 2,913 records now count.

**Cost.** Records, and so finals, wait about 5 s when the task's node fails, and again each minute while it goes on refusing. With a horizon of little more than that and `tidemark.hold.ms`, records then come too late.
