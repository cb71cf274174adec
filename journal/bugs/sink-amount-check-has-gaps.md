# An amount that was renamed and then cut by `Cast` counted

**How it showed.** `amt` was renamed to `amount`, and cast to `int32`. 4294967396 and 12.7 were final as 112, with no dead letter.

**Found by.** An independent tester of the clients and connectors, on real brokers, workers and nodes.

**Cause.** [The check](sink-transform-changes-amount.md) compared the amount only with the member of that name in the record's bytes.

**What was tried.** With `Cast$Value`, a record was `malformed` if its amount was nowhere in its bytes, but was what some cast makes of a number that was. That missed records that are not JSON, and those in which another field equals the result.
It was undone, since it [refused valid payments](cast-check-refuses-valid-payments.md). To require every amount to be in the bytes would shut out transforms that compute one.

**Fix.** `CastCheck` adds steps around each `Cast$Value` in the worker's own chain, and compares each field before and after. It follows a changed number by the identity of its object, so an equal number in another field is never mistaken for it.
A record is `malformed` only if that very number ends up as its amount or one of its times. On real processes, both cut amounts were dead letters, and 10,001 valid payments counted, though a cast cut another field of each.

**Tests.** `CastCheckTest`, which runs Kafka's transforms in the worker's chain.

**Cost.** It reads and sets more of the worker's private fields. A chain without a cast is left as it is.

**What stays open.** Any other transform is believed, unless it changes a JSON member of that name. Nothing tells one that spoils an amount from one that computes it. `TransformsTest.aRenamedAmountThatAnotherTransformChangesIsMalformed` is expected to fail.
A float or double that is written as `"NaN"` or an infinity, and then renamed and cast, [counts as 0](record-key-forced-by-default-or-type.md). `EventRecordsTest.anAmountThatIsNotANumberDoesNotCountAsZero` expects that failure.
