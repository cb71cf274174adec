# A record that waits for a stuck Kafka follower can go unnoticed

**How it shows.** A follower copies nothing, and still counts as in sync. The partition looks idle, so its hold moves on, and a punctual record is a `frontier-passed` letter once the leader has dropped the follower. No count is wrong.

**Found by.** Its author, while replacing a private request of Kafka's with [a public one](../kafka-intake.md#watching-brokers).

**Cause.** The first public sign of such a record is that the leader names no record with the highest timestamp. That sign is missing if an older record has a later timestamp, and an empty partition always shows it.

**What is fixed.** For a partition that is empty, or has a timestamp in the future, `ProducerWatch` asks the leader for its producers' sequence numbers. A new one beside a high watermark that stands is a record that waits.

**What is left.** That misses a producer that is not idempotent, and a record that comes within about 200 ms of the last one that was replicated.
Nor is it asked where the highest timestamp is past, and the waiting record's is earlier still: that would be every idle partition, and an answer lists all producers of a day.

**Why it is open.** The sink of 0.3.0 asked for the log's end as a debugging replica, through a private method of the admin client. A second consumer might learn it in public, by fetching one past the high watermark, which is out of range unless a record waits. That was not built, since Kafka's consumer is expected to log each such answer, ten a second for every idle partition.

**Test.** `StuckFollowerTest.theHoldWaitsForAProducerThatIsNotIdempotent`, which is expected to fail.
