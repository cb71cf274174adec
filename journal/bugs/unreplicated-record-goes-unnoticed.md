# A record that waited for a stuck Kafka follower could go unnoticed

**How it showed.** A follower copied nothing, and still counted as in sync. The partition looked idle, so its hold moved on, and a punctual record was a `frontier-passed` letter once the leader had dropped the follower.

**Found by.** Its author, while replacing a private request of Kafka's with [public ones](../kafka-intake.md#watching-brokers).

**Cause.** The intake guessed at such records from the highest timestamp and from producers' sequence numbers. Both missed a producer that is not idempotent, a record just after the last replicated one, and some records that were out of order.

**Fix.** Both guesses are gone. When a high watermark stands still, the intake [asks the leader where its log ends](../intake-keeps-counting.md#where-a-log-ends), with the request by which consumers look for a cut.

**Cost.** The admin client has no public call for that request. So a task refuses to start on a worker whose client lacks the private one, as the source does. The command has its own client.

**Tests.** `StuckFollowerTest.theHoldWaitsForAProducerThatIsNotIdempotent`, which was expected to fail. Its record now has an `id`, as the manual asks of one that may be written twice: its producer times out and resends it, and both copies now arrive in time. `WorkerVersionsTest` makes the request with older clients and brokers.
