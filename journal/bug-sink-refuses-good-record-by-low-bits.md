# The Kafka sink refused good records for digits in other fields

**How it showed.** A record with the amount 5 and the id "18446744073709551621" was `malformed`. So was one with the amount 0 and an ignored IPv6 network as a number.

**Found by.** A tester who attacked the fix of [sink-counts-wrapped-amount](bug-sink-counts-wrapped-amount.md), on real processes. That fix caused it.

**Cause.** Any run of digits in the record's bytes was held against a field that had its low 64 bits.

**Fix.** Strings are left out, and so are numbers that follow the name of an ignored field.

**What is left.** Fields are still matched by value, since a transform may rename them. So an oversized number in an object within an ignored field, with just the low bits of the amount or a time, still makes a dead letter.

**Test.** `EventRecordsTest.digitsInAStringOrAnIgnoredFieldDoNotSpoilAnAmountWithTheirLowBits`.

**Cost.** None.
