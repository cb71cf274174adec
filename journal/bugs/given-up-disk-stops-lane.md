# A disk that was given up and then put back stopped its lanes again

**How it showed.** Two of three nodes came back empty, and their loss was accepted. Within 200 ms of the forced change, one of them was started on its old disk. All three lanes then stopped as "gone back", and needed a second `--accept-loss`.

**Found by.** Not recorded. It is among [the suspects](../suspects/disks.md).

**Cause.** The voters of a forced change keep their entries, since its first leader has the best of their logs. This node was such a voter, but had voted with its empty disk.
Its old disk first heard of the change as it was before any leader had stamped it, and so kept committed entries that the lane had gone on without.

**Fix.** The change says how many entries it keeps, which is the most that any of its voters had committed. A voter with more has another disk, and drops them, as a node does that hears of the change later.
The first voter is exempt, since it may be the only one with the entries that are kept. The model has no number of kept entries, and was not changed.

**Test.** `ReturningDisksTest.aDiskThatWasGivenUpAndIsPutBackStopsNoLane`. Three of its stories failed without the fix.

**Cost.** An old disk that returns between the forced change and its first election no longer undoes the accepted loss.
