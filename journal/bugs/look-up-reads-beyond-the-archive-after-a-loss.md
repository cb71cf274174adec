# A look-up among lost times took the end of the archive for damage

**How it showed.** Just after an accepted loss, while an owner was computing the incomplete windows, a look-up made its partitions start again. No answer was wrong.

**Found by.** The simulator with `--disasters`, which requires all damage that a node reports to be real.

**Cause.** A look-up searches the archive for all times of which the shard was not fed every event. Those include lost times, which the shard does compute, and had not stored yet.

**Fix.** The search of the archive ends at the first window that the shard computes.

**Test.** `LostEntriesInFeedsTest.aLookUpAmongLostTimesThatAreStillToBeComputedDoesNotSearchTheArchiveForThem`.
