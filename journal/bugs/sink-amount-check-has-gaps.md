# An amount that was renamed and then cut by `Cast` counted

**How it showed.** `amt` was renamed to `amount`, and cast to `int32`. 4294967396 and 12.7 were final as 112, with no dead letter.

**Found by.** An independent tester of the clients and connectors, on real brokers, workers and nodes.

**Cause.** [The check](sink-transform-changes-amount.md) compared the amount only with the member of that name in the record's bytes.

**What was tried.** With `Cast$Value`, a record was `malformed` if its amount was nowhere in its bytes, but was what some cast makes of a number that was. That missed records that are not JSON, and those in which another field equals the result.
It was undone, since it [refused valid payments](cast-check-refuses-valid-payments.md). To require every amount to be in the bytes would shut out transforms that compute one.

A second check followed each number through the worker's private chain of casts. It believed every other transform, and a `"NaN"` that was renamed and cast counted as 0.

**Fix.** [The intake](../kafka-intake.md) reads a record's bytes itself, and refuses transforms. `tidemark.rename` changes only names.

**Tests.** `EventRecordsTest.noValueIsCutOrForcedUnderAnyNameOrSchema`, `ConverterFormatTest` and `IntakeOptionsTest`.
