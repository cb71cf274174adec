# A transform made the Kafka sink count 70,000 as 4,464

**How it showed.** On a real worker with Kafka's `Cast` transform and `amount:int16`, a payment of 70,000 was final as 4,464, with no dead letter.

**Found by.** A second reader of the sink, who tried the rule that no setting changes a record's time or amount.

**Cause.** The sink compared a record's bytes with what the converter makes of them, but not with what the task is given.

**Fix.** `RecordBytes` requires the delivered timestamp, and each of `amount`, `sent`, `earliest` and `latest` that the bytes have as a number, to be as written. Otherwise the record is `malformed`.
Refusing all transforms would shut out every topic whose fields have other names. Failing the task would let one record stop all finals.

**Tests.** `EventRecordsTest.anAmountOrTimeThatATransformHasChangedOrDroppedIsMalformed` and `aTimestampThatATransformHasChangedIsMalformed`.

**Cost.** A producer whose numeric `sent` means something else must rename it.

**What it can't do.** It does not follow a field that a transform has renamed, and reads no format but JSON.
