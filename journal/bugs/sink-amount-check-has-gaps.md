# An amount that was renamed and then cut by `Cast` counted

**How it showed.** `amt` was renamed to `amount`, and cast to `int32`. 4294967396 and 12.7 were final as 112, with no dead letter.

**Found by.** An independent tester of the clients and connectors, on real brokers, workers and nodes.

**Cause.** [The check](sink-transform-changes-amount.md) compared the amount only with the member of that name in the record's bytes.

**Fix.** In a sink with `Cast$Value`, a record is `malformed` if its amount is nowhere in its bytes, but is what a cast makes of a number that is. That needs no names, so it also follows `ExtractField` and `Flatten`.
To require every amount to be in the bytes would shut out transforms that compute one.

**Test.** `TransformsTest.anAmountThatIsRenamedAndCutIsMalformed`.

**Cost.** Such a sink parses each record once more. An amount that one of its transforms computes is refused if it happens to equal the cast of another number. Fields in `tidemark.ignore` are left out of that.

**Still open.** A cut amount counts if the record is not JSON, or if it was renamed and another field equals the result. The same test shows both, as expected to fail.
The bytes can't settle those. A fix would have to see the record between the worker's transforms, which was not tried.
