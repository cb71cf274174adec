# After a power cut had shortened a log, the intake skipped new records, or wrote letters again

**How it showed.** The intake had committed offset 150 when a broker lost its last 50 records. Kafka confirmed 80 new ones before the intake was back, and 50 of them neither counted nor had a letter. A partition that was still shorter than its offset was read from 0, so its bad record got a second letter.

**Found by.** An independent tester of the clients and connectors, on real processes.

**Cause.** Kafka finds a cut by the leader epoch of the last record that a consumer has read. The intake neither committed that nor gave it to `seek`, so the check was off after each start and rebalance.

**Fix.** Each offset's metadata has the epoch of the last record before it, in both groups, and the next task seeks with it. The epoch is dropped with an offset that an operator has moved, or that is of another topic or Kafka cluster.
When the consumer goes back, the task drops what it still had of the lost records: those that waited for a look-up, for a letter or in the batch. An old record's letter could otherwise take the place of a new one's.
Records of a later leader are known not to have been sent, so a bad one among them does not wait for its converter.

**Cost.** One request more for each partition at a start. Offsets of 0.4.0 and 0.3.0 are read as before. They have no epoch, and nothing else says where such a log was cut, so a partition is covered from its first record on.

**Tests.** `IntakeFaultsTest.recordsInThePlacesOfThoseThatAPowerCutTookCountAndNoLetterComesTwice` on real brokers, three in `BookmarksTest`, and `LateRecordsTest.recordsThatKafkaHasLostLeaveTheirOffsetsToTheNewOnes`.

## A second reading

Three brokers lost their logs' ends twice: under two running intakes, and under two paused ones. One producer had transactions, and aborted half. Then a broker was frozen for 20 s. Each of the 3,972 records that Kafka had at the end counted once or, if it was bad, had one letter. That was one run.
