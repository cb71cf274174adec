# While an owner was dead, a subscription that `keep` had overtaken hung in silence

**How it showed.** One node of three was dead, and a Kafka source was cut off until `keep` had passed its place. It then stayed `RUNNING`, and wrote and logged nothing, until that node was started.
A first fix waited as long as any owner went on answering, so the same happened while one was cut off from its peers but not from the source.

**Found by.** A tester of the clients, and one who attacked the first fix, both on real processes.

**Cause.** An ask that has waited for its whole slice gets an empty answer. `HedgedRead` gave up on a silent owner after `Removed` only if it had never had any such answer, and a subscription's read has no deadline.

**Fix.** For finals, such an answer does not count against `Removed`, since its owner is more than `keep` behind. The others get 4 s to bring the window, as they always did.

**Test.** `HedgedReadsTest.anEarlierEmptyAnswerDoesNotHideThatAWindowIsRemoved`.

**Cost.** Nothing.
