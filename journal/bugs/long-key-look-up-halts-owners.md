# A look-up with too long a key halted every owner that was asked

**Found by** an independent tester of reads. With a token that may only read, two look-ups of a key of 6,000 bytes over the binary protocol stopped all three owners of a cluster of four.

**Cause.** Each way in checked input for itself. HTTP and the Java client checked names, and the binary protocol did not. `EventAnswers.shareSearch` wrote the key into a buffer of fixed size on the partition's loop, and a task that throws there halts the node.
The same cause had two more faces. Only HTTP checked a time's unit, so Java's `findEvent` with milliseconds said "never saved". And HTTP dropped empty values from a list, so `/v1/results?key=` streamed every key, and `/v1/totals` left a line out.

**Fix.** `QueryFaults` has the rules for the fields of every kind of query, and a kind without rules is refused. `QueryTransport` applies them to all that clients and peers send, and `HedgedReads` to all that a reader asks.
Both do so before a query is shared, or one reader's bad key would end the subscriptions of others. An empty `key` is a 400. The halt stays.

The Kafka sink looks up each record that was refused as too old, and waits while the answer is "invalid". With the new rule, one record with `sent` in milliseconds would have stopped its offsets for good. It is now a dead letter whatever the look-up says.

**Tests.** `ForwardedAsksTest.noMalformedQueryReachesAnOwnerFromAClientOrFromAPeer` and `aFollowWithABadKeyEndsBeforeItIsSharedWithOthers`, `JavaClientTest.aReadWithATimeInMillisecondsIsRefusedByName`, `TotalsTest.readsPastALimitAreRefusedByName`,
and `LateRecordsTest.aRecordWithSentInMillisecondsIsADeadLetterThoughItsLookUpIsRefused`.

**Cost.** A query's names are read once more on each node that it passes. A program that sent `key=` for all keys must leave it out.
