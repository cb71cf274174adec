# A Kafka record's JSON key can count as another key

**Open.** No fix was tried, and it has no test yet.

**How it shows.** With `JsonConverter` for keys and `Cast$Key`, the key `4111 1111 1111 1111` was final as 4111, and an `int32` of 4294967338 as 42. Neither was a dead letter.

**Found by.** An independent tester, on a real broker and worker, who attacked [the check of keys](cast-key-hides-numbers-over-64-bits.md).

**Cause.** A key is checked only for numbers over 64 bits.

**Not tried yet.** Giving it a value's other checks: trailing bytes, the schema's types, and repeated members.
