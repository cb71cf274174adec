# A frozen broker that coordinated transactions turned punctual records into dead letters

**How it showed.** One of three brokers froze. It only followed the sink's partition, but coordinated the producer's transactions. The next transaction's 20 records were confirmed after 30.2 s, and all were `frontier-passed`.

**Found by.** An independent tester of the clients and connectors, on real brokers, workers and nodes.

**Cause.** The fix for [a frozen leader](frozen-broker-turns-records-into-dead-letters.md) watched only the leaders of the task's partitions. A transaction's first write also waits for its coordinator, which may be any broker.

**Fix.** One rule for both: producers may be waiting for any broker that falls silent. `BrokerRollCall` asks all brokers with each question, so the holds stand still from the first second, and not only once Kafka fences that broker after 9 s.
If it is gone from the next answer, `LostBrokers` has the holds trail by 35 s more. A new task takes every fenced broker for lost. The leaders' epochs still count, since a broker that was cut off from its controller may be back by the next answer.

The first attempt stalled finals for as long as the broker stayed frozen. The admin client kept it in its metadata, and gave it calls, since it looked idle. That client now refreshes its metadata each second.
With real brokers, one of which stayed frozen, all 180 records then counted, the slowest confirmed after 30.1 s.

Watching the leaders of `__transaction_state` would be narrower, but needs a right that a consumer lacks.

**Tests.** In `StreamProgressTest`: `producersGetTheirRequestTimeoutForASilentBrokerThatHasNoneOfThePartitions` and `aTaskThatStartsWhileABrokerIsAbsentTakesItForLostButNotForEver`.

**Cost.** A task sends every broker an empty metadata request ten times a second. Any broker's crash delays finals by 35 s, for up to 335 s. So does a task's start while one is fenced. [One that has only stopped](stopped-broker-delays-finals.md) no longer does.
A live broker that the worker can't reach stalls finals, even if it has none of the sink's partitions.

**What it does not cover.** Brokers before Kafka 4.0 don't list fenced ones, so there a task that starts after the fencing sees only missing replicas. No such broker was run.
No fix is possible there: if the fenced broker has no replica of the intake's topics, those brokers give a consumer the same answers as a cluster that never had it. The task could only wait 35 s longer after every start.
