# A record that waits for a stuck Kafka follower can go unnoticed

**How it shows.** A follower copies nothing, and still counts as in sync. The partition looks idle, so its hold moves on, and a punctual record is a `frontier-passed` letter once the leader has dropped the follower. No count is wrong.

**Found by.** Its author, while replacing a private request of Kafka's with [a public one](../kafka-intake.md#watching-brokers).

**Cause.** The public sign of such a record is that the leader names no record with the highest timestamp. That sign is missing if an older record has a later timestamp, and an empty partition always shows it.

**Why it is open.** No public call gives the end of a leader's log to a client with a consumer's rights. The sink of 0.3.0 asked as a debugging replica, through a private method of the admin client.

**Test.** `StuckFollowerTest.theHoldWaitsThoughAnOlderRecordHasALaterTimestamp`, which is expected to fail.
