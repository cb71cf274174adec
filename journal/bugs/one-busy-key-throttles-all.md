# One busy key gets all other keys' events refused

**Open.** No answer is wrong, and no saved event is lost.

**How it shows.** Twelve simulated nodes are offered three times their capacity, all on one partition. A node that owns nothing then refuses events of a key whose owners are idle, as `overloaded`.

**Found by.** [The work on back-pressure](../steering-by-the-wait.md#what-is-left). On [400 machines](../fleet-with-hubs.md#the-third-run), a key with 2 million events a second needed owners with more than two cores.

**Cause.** A home hears only the longest wait of any partition, and refuses whole batches without reading their keys.

**Fix.** Not built. The wait would have to name its partition, and the client would need a line and a window for each.

**Test.** `OverloadTest.oneFullPartitionCostsOtherKeysNoEvents`, which is expected to fail.
