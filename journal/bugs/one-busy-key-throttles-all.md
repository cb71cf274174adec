# One busy key gets all other keys' events refused

**Fixed.** No answer was wrong, and no saved event was lost.

**How it shows.** Twelve simulated nodes are offered three times their capacity, all on one partition. A node that owns nothing then refuses events of a key whose owners are idle, as `overloaded`.

**Found by.** [The work on back-pressure](../steering-by-the-wait.md#what-is-left). On [400 machines](../fleet-with-hubs.md#the-third-run), a key with 2 million events a second needed owners with more than two cores.

**Cause.** A home hears only the longest wait of any partition, and refuses whole batches without reading their keys.

**Fix.** [Lags now name their partitions](../steering-by-age.md). A home refuses only those, the heaviest keys first, and the client keeps their events in a line of their own.

**Test.** `OverloadTest.oneFullPartitionCostsOtherKeysNoEvents`, `IntakeSteeringTest` and `BusyKeysTest`.
