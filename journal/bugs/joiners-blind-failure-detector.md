# Nodes that were added but not started switched the failure detector off

**How it showed.** A cluster in three regions added a node in each of three more, and did not start them yet. Every node then took itself for cut off. Nobody was judged away,
so a partition whose owners failed 30 s apart got no stand-in. Healthy nodes ended streams that had waited 3 s.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** `FailureDetector.hearsMost` counted joining nodes among those that it had to hear.

**Fix.** It leaves them out, as the check of the clocks always did.

**Test.** `UnfinishedChangesTest.ownersMayFailOneAfterAnotherWhileNewMachinesAreAwaited`.

**Cost.** Nothing.
