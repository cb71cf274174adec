# A dead letter can count after the connector's offsets are reset

**How it showed.** After a reset, 46 records counted that had been `in-the-future` letters. So did a `malformed` one, once its field was ignored.

**Found by.** An independent tester of the clients and connectors, on real brokers, workers and nodes.

**Cause.** A letter is kept from counting by [a note](sink-dead-letter-also-counts.md) until the offset has passed it, and by the offset from then on. A reset removes both.

**Why it is open.** The sink has no other memory. After a reset, Kafka gives it exactly what it gives a new connector, which must count those records. The nodes never saw them.

| Options, on paper | Why not |
|---|---|
| Read the dead-letter topic | Retention removes letters, the headers that name their records are optional, and the sink may have no right to read it |
| Refuse resets in `alterOffsets` | Kafka's own tools bypass that, and the manual relies on setting offsets |
| Save each refusal in the cluster | A new kind of stored data that can never expire, since a record may be years ahead |

**Test.** `TransformsTest.aDeadLetterDoesNotCountAfterTheOffsetsAreReset`, which is expected to fail.
