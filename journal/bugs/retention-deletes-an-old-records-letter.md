# Kafka's retention deleted the dead letter of an old record at once

**How it showed.** A record's timestamp was in seconds, so in 1970. Its letter was gone after the broker's next check of retention, which by default comes every 5 minutes. Nothing then showed that the payment had not counted.

**Found by.** Reading, and then a run on real brokers, workers and nodes.

**Cause.** Connect gives a letter its record's timestamp, and Kafka deletes a segment by the latest timestamp in it.

**Fix.** The letter of a record that is over a day old gets the present time, and the header `tidemark.timestamp`. Newer ones stay as they were, since programs may read a record's time from its letter.

That left the same fault in a topic with a retention of under a day, as a tester found by reading. So the limit is now also half of the topic's retention. If the intake may not read that, every letter gets the present time.

**Tests.** `LetterWriterTest`, and `IntakeFaultsTest.aLetterKeepsItsRecordsTimestampOnlyIfItsTopicsRetentionLeavesItTime`.

**Cost.** A letter may still go up to a day sooner than its topic's retention says, but stays for half of that.
