# The Kafka sink still counted 2^64 + 5 as 5 if it had a leading zero

**How it showed.** `"amount": 018446744073709551621` counted as 5 cents.

**Found by.** A tester who attacked the fix of [sink-counts-wrapped-amount](sink-counts-wrapped-amount.md), on real processes.

**Cause.** Digits that began with a zero were taken for part of a string, but Kafka's converter allows them in a number.

**Fix.** `RecordBytes` parses the bytes as the converter does, with leading zeros allowed.

**Test.** `EventRecordsTest.aNumberThatTheConverterHasCutTo64BitsIsMalformed`.

**Cost.** None.
