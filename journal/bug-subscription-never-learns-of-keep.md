# While an owner was dead, a subscription that `keep` had overtaken hung in silence

**How it showed.** One node of three was dead, and a Kafka source was cut off until `keep` had passed its place. It then stayed `RUNNING`, and wrote and logged nothing, until that node was started.

**Found by.** A tester of the clients, on real processes.

**Cause.** An ask that has waited for its whole slice gets an empty answer. `HedgedRead` gave up on a silent owner after `Removed` only if it had never had any such answer, and a subscription's read has no deadline.

**Fix.** After `Removed`, the other owners are waited for only until none has answered for 4 s. The read then ends with what it has, and the subscription's next one is told `Removed`.

**Test.** `HedgedReadsTest.anEarlierEmptyAnswerDoesNotHideThatAWindowIsRemoved`.

**Cost.** Nothing.
