# The Kafka sink refused good records for digits in other fields

**How it showed.** A record with the amount 5 and the id "18446744073709551621" was `malformed`. So was one with the amount 0 and an ignored IPv6 network as a number.

**Found by.** A tester who attacked the fix of [sink-counts-wrapped-amount](sink-counts-wrapped-amount.md), on real processes. That fix caused it.

**Cause.** Any run of digits in the record's bytes was held against a field that had its low 64 bits.

**Fix.** Matching only numbers still refused a record now and then. [The intake](../kafka-intake.md) reads each field once, under its own name, and matches nothing by value.

**Test.** `EventRecordsTest.anIgnoredFieldMayHoldAnything`.
