# The Kafka sink refused good records for digits in other fields

**How it showed.** A record with the amount 5 and the id "18446744073709551621" was `malformed`. So was one with the amount 0 and an ignored IPv6 network as a number.

**Found by.** A tester who attacked the fix of [sink-counts-wrapped-amount](sink-counts-wrapped-amount.md), on real processes. That fix caused it.

**Cause.** Any run of digits in the record's bytes was held against a field that had its low 64 bits.

**Fix.** Jackson's parser reads the bytes, as it does for the converter, so in UTF-16 too. Only numbers count, and none from within an ignored field.

**What is left.** Fields are still matched by value, since a transform may rename them. So an oversized number in a field that a transform drops, with just the low bits of the amount or a time, makes a dead letter unless `tidemark.ignore` lists that field too.

**Tests.** In `EventRecordsTest`: `digitsInAStringOrAnIgnoredFieldDoNotSpoilAnAmountWithTheirLowBits`, `aCutNumberIsFoundUnderASchemaInUtf16AndAfterATransform` and `bytesThatAreNoJsonAreLeftToTheirConverter`.

**Cost.** The plugin's folder has one more jar, `jackson-core`. Each record is parsed a second time, and one that is no JSON costs an exception. Neither was measured.
