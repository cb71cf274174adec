# The Kafka sink counted an amount of 2^64 + 5 as 5

**How it showed.** With `JsonConverter`, a record with `"amount": 18446744073709551621` became an event of 5 cents, where a node refuses that amount. The same held for the times.

**Found by.** A tester suspected it, and Kafka's converter showed it.

**Cause.** The converter keeps the low 64 bits of a whole number, and says nothing.

**Fix.** `RecordBytes` looks for such numbers in the record's bytes. A field that has the low bits of one makes the record `malformed`. An ignored field may have any size.

**Tests.** `EventRecordsTest.aNumberThatTheConverterHasCutTo64BitsIsMalformed`, and `ConnectorsTest` with a real worker.

**Cost.** One more pass over each record's bytes. They come from a class of the worker that is no part of Connect's API. If another version lacks it, or a transform makes its records without `newRecord`, the log says so once, and nothing is checked.
Nor is a number noticed that a transform has changed since, or a value that contradicts the schema sent with it.
