# A Kafka record's JSON key counted as another key

**How it showed.** With `JsonConverter` for keys and `Cast$Key`, the key `4111 1111 1111 1111` was final as 4111, and an `int32` of 4294967338 as 42. Neither was a dead letter.

**Found by.** An independent tester, on a real broker and worker, who attacked [the check of keys](cast-key-hides-numbers-over-64-bits.md).

**Cause.** A key was checked only for numbers over 64 bits.

**Fix.** Keys and values go through one check, `RecordBytes.readChecked`: trailing bytes, the schema's types, repeated members and 64 bits. The schema may also be that of `key.converter.schema.content`.
`KeyCheck` applies it only if the task's key converter is `JsonConverter`, and the event's key is what that converter gave, or a part of it. Of an object, only the members that lead to that part are checked.

| Not chosen | Why |
|---|---|
| Check every key that parses as JSON | `4111 1111` is sound under `StringConverter`, and the four bytes of the integer 824193587 read as `1 23` |
| Check the whole key | A fault in a member that a transform drops, or in a key that `ValueToKey` replaces, would refuse a valid payment |
| Refuse `key.converter.schema.content`, as for values | It would stop sinks that never use the record's key |

**Test.** `RecordKeysTest`, on a real broker and worker. Without the fix, 7 of its 9 cut or forced keys counted. With it none does, and all 10 valid payments count.

**Cost.** A JSON key that the event uses is converted twice, and parsed once more. That was not measured.

**What it does not cover.** A key that a transform has changed further, as by hashing it, is not traced back to its bytes. A JSON fraction or exponent that is cast to a string has the spelling of a `double`, in keys and values alike.
