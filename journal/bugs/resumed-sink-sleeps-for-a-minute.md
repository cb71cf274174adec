# After a pause on a quiet topic, the Kafka sink stopped moving its holds

**How it showed.** The sink was paused for a second, with the default horizon. Its task was RUNNING again, but finals fell 30 s behind and the holds lapsed. All 50 punctual records written 39 s later became dead letters.

**Found by.** An independent tester of the clients and connectors, on real brokers, workers and nodes.

**Cause.** The task set `context.timeout(100)` in each `put`. Kafka's `WorkerSinkTask.poll` clears that value before it polls. A pause or resume wakes the consumer and skips `put`, so the next poll had no timeout but the next commit, 60 s later.

**Fix.** `PollTimeout` sets the timeout before every poll, on the worker's own thread. It takes the place of the context's map of seeks, which the worker looks at just before it reads the timeout.

Two simpler ways were ruled out by Kafka 4.4.0's source. `preCommit` runs after a pause, but not after a resume. A timer comes too late, since the next poll begins at once, and so it would have to wake the consumer.
That can interrupt a rebalance, which [has lost records before](sink-paused-as-it-joins-forgets-its-partitions.md).

**Tests.** `QuietTopicTest.finalsGoOnAfterAPauseOnAQuietTopic`, on a real worker.

**Cost.** The sink depends on two more of the worker's private fields, and fails at its start without them.
