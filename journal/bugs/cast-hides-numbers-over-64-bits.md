# `Cast` hid that `JsonConverter` had cut a number to 64 bits

**How it showed.** A key of 20 digits that was cast to a string counted under "-3219617157429247360". An amount of 2^64 + 100 that was cast to `int32` counted as 100.

**Found by.** An independent tester of the Kafka sink, on real processes.

**Cause.** The check knew a cut number only while it was still a `Long`.

**Fix.** It knows it by its digits, in any type.

**Test.** `TransformsTest.aCastDoesNotHideThatANumberWasCutTo64Bits`.
