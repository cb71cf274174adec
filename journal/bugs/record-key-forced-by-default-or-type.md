# A schema's default, float or boolean gave a Kafka record another key

**How it showed.** With `JsonConverter`, `ExtractField$Key` and `Cast$Key`, `"shop"` was saved under `0.0` as a double, and under `false` as a boolean. The float 16777217 was saved under `1.6777216E7`.
`{"ID": 7}` was saved under `0`, the default of `id`. None was a dead letter.

**Found by.** An independent tester of [the check of keys](json-record-key-is-still-forced.md), on a real broker and worker.

**Cause.** `RecordBytes.requireFit` knew only integers and strings, and never looked at a default, which the converter forces like any value. Values had both gaps too: a renamed amount with an `int32` default of 12.7 passed as 12.
And of a key, only the members that lead to the event's key were looked at, so a misspelled one went unseen.

**Fix.** All rows but the last are for keys and values alike.

| Written | Verdict | Why |
|---|---|---|
| No boolean for a boolean, or no number for a float or double | `malformed` | The converter makes `false` or 0 of it |
| A float or double that overflows, or becomes a whole number with other digits than were written | `malformed` | It is another key or amount |
| A fraction that stays one, or 1.0E20 as a float | Counts | Such rounding is what the type means |
| Nothing or null, with a default that fits | Counts | Kafka documents that under `replace.null.with.default` |
| The same, with a default that does not fit | `malformed` | It is not what the producer declared |
| A key that takes its default beside a member that the schema lacks | `malformed` | That member may be the key. Values never allowed one |

| Not chosen | Why |
|---|---|
| Refuse every key that is a default | A declared default is the producer's word |
| Require a float to be exact | 0.1 is not, and Kafka itself writes it |
| Refuse every `"NaN"` and infinity | Kafka writes them, though it reads them as 0. One in a field that a transform drops would refuse a valid payment |
| Refuse them if any field of the event is 0 | An amount of 0 is valid too |

**Tests.** `RecordKeysTest`, on a real broker and worker, and `EventRecordsTest` for values.

**Cost.** One more pass over a schema's fields, which was not measured. A boolean, float or default that does not fit refuses its record even if a transform drops that field of the value, as an integer does. `tidemark.ignore` exempts it.

**What stays open.** In a value, `"NaN"` or an infinity is refused only if the event has a field of that name. One that is renamed and cast [counts as 0](sink-amount-check-has-gaps.md).
