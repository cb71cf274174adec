# The Kafka sink dropped what followed a record's first JSON value, and counted a member that was given twice

**How it showed.** Of a record with two events, the first counted, and the second was neither counted nor a dead letter. A record with `"amount":100,"amount":99900` counted as 99,900 cents, where a node calls it `malformed`.

**Found by.** A tester who attacked the clients and connectors, with a real broker and worker.

**Cause.** `JsonConverter` reads one value and ignores the rest, and keeps the last of two members with one name.

**Fix.** The pass over the record's bytes that [looks for cut numbers](sink-counts-wrapped-amount.md), now `RecordBytes`, also looks for these. Either makes the whole record `malformed`. An ignored field may still hold anything, or be repeated.

**Tests.** `EventRecordsTest.aRecordThatGoesOnAfterItsEventIsMalformed` and `aMemberThatIsGivenTwiceIsMalformedUnlessItIsIgnored`.

**Cost.** A small set of names for each record, and the limits of that earlier fix. Such a record is not looked up, since finding its first event would drop the second again.
So if an earlier version has counted it, and it is delivered again after the upgrade, it is also a dead letter.
