# Deleting one of a Kafka sink's topics often left a hold that stopped all finals

**How it showed.** 6 of 15 deletions left the hold of a deleted partition, and no final came until it was lifted by hand.

**Found by.** An independent tester of the fixes to the Kafka connectors. Release 0.2.0 has it too.

**Cause.** A task decided once, as it lost a partition, whether that had been deleted, and took a committed offset as proof that it had not. Kafka removes the offsets after the topic, in one run 55 ms after the task had looked.

**Fix.** A task remembers the partitions that it has lost. While one is missing from the sink's topics, it looks again each second. That also covers a look that Kafka did not answer.

**Tests.** `MissedHoldsTest.aDeletedTopicsHoldIsLiftedThoughItsOffsetsGoOnlyAfterTheRebalance`.

**Cost.** Two calls to Kafka a second, until the offsets have gone.

**What it does not cover.** If the task stops before then, or is down when the topic is deleted, the hold lapses after a horizon.
