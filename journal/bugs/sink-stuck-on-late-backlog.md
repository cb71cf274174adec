# After a long outage, the Kafka sink never caught up on a busy cluster

**How it showed.** After 65 s away, beside a producer of 100,000 events a second, the sink stayed at offset 0, and every new record passed the horizon too.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** Each late record was looked up, and each look-up read a minute of its partition's events. If one of a poll's 500 was slow, all answers were
forgotten and the poll began again.

**Fix.** The look-ups that reach an owner during one search share the next (`SharedSearch`). The sink keeps late records aside
(`LateRecords`), looks up 4,000 at once, repeats only those without an answer, and sends later records meanwhile. It commits no offset beyond one that is aside.

**Test.** `SharedSearchTest`: 500 look-ups made 61,000 reads, and may now make three times as many as one does, 378. `LateRecordsTest` covers the sink's part.

**Cost.** A task keeps up to about 24,000 late records in memory. Their dead letters may come out of order.
