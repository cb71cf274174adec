# After an outage of Kafka, the first producer that was back moved the sink's hold past what the others had kept

**How it showed.** With three real brokers and eight producers, all with Kafka's defaults, a partition's leader was killed. The producers reached the new leader up to 1.7 s apart,
and in 3 of 6 runs the later ones lost up to their whole backlog: 64 to 738 dead letters with `frontier-passed`. The documents promised them 4 s.

**Found by.** A tester, on real processes.

**Cause.** The 4 s only put off the moment at which a partition counted as silent. Fresh records moved the hold at once.

**Fix.** No partition gets beyond the last question about its end that counts, whatever its records say. `EndOffsetWatch` now counts a question only if it was asked 4 s or more after the first answer that followed an interruption.
An interruption is a question that fails or takes over 1 s, as before. It is now also a new leader, and any time in which the task can't know what Kafka did: before it had the partition, or when it has not asked for 4 s.

**Tests.** `StreamProgressTest.theFirstProducerThatIsBackDoesNotMoveTheHoldPastWhatOthersHaveKept`, and the three named `producersGetTheirTime...`.

**Cost.** Finals wait 4 s longer after each interruption, so also after an election, a rebalance and a task's start. If interruptions come less than 4 s apart, finals run up to a horizon behind even while records flow:
with brokers that need over 1 s for a question, or polls that take over 4 s.

**What it can't do.** A producer that needs longer than 4 s, or that alone is cut off, is covered only by `tidemark.hold.ms`. So is trouble without an election that lasts under 1 s, or under 4 s while the task is held up.
No fix is possible for a producer that is slower. Until its record arrives, every answer of Kafka's is the same as if it had none, and its timeouts are known only to itself. A longer wait for all is what `tidemark.hold.ms` sets.
