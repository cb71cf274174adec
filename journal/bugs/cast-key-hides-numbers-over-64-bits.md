# A record's own key of over 64 bits counted under another key

**How it showed.** With `JsonConverter` for keys and `Cast$Key`, the key 89014103211118510720 was final as "-3219617157429247360".

**Found by.** An independent tester of the Kafka sink, on real processes.

**Cause.** [The check](cast-hides-numbers-over-64-bits.md) read only the value's bytes.

**Fix.** If the event takes the record's key, it reads that key's bytes too.

**Test.** `TransformsTest.aRecordsOwnKeyThatWasCutTo64BitsIsMalformed`.
