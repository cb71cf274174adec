# A Kafka record's JSON key counted as another key

**How it showed.** With `JsonConverter` for keys and `Cast$Key`, the key `4111 1111 1111 1111` was final as 4111, and an `int32` of 4294967338 as 42. Neither was a dead letter.

**Found by.** An independent tester, on a real broker and worker, who attacked [the check of keys](cast-key-hides-numbers-over-64-bits.md).

**Cause.** A key was checked only for numbers over 64 bits.

**Fix.** A check of what the converter had made of a key missed keys that a transform had changed further. [The intake](../kafka-intake.md) now reads a JSON key from its bytes, takes only a string, and refuses transforms.

**Test.** `EventRecordsTest.aRecordsOwnKeyIsTextOrAStringOfJson`.
