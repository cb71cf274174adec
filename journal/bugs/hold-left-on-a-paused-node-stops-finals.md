# A hold that the Kafka sink left on a paused node stopped all finals

**How it showed.** A node was paused for 15 s, and the task restarted meanwhile. When the node went on, finals stopped, with all nodes whole and the task RUNNING. That node's holds were 65 s back.

**Found by.** An independent tester of the clients and connectors, on real brokers, workers and nodes.

**Cause.** A task learnt of old holds only from the nodes that answered as it started.

**Fix.** A task moves its holds [on every node](../holds-on-every-node.md), whether or not it has heard of them there. The lift of a deleted topic's hold had the same mistake: it was sent once. It is now repeated until each node has answered.

**Tests.** `MissedHoldsTest.aTaskMovesTheHoldsOfANodeThatDidNotAnswerAsItStarted` and `aNodeThatMissesTheLiftOfADeletedTopicsHoldIsToldAgain`.

**Cost.** See [the decision](../holds-on-every-node.md#cost).

**What it does not cover.** A lift that is still owed when its task stops is forgotten. That hold lapses after a horizon, or goes when its node restarts.
