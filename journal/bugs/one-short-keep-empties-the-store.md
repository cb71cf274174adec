# One node's short `keep` emptied the cold store

Found by an independent tester of the cold store, on real processes.

**Seen.** One node had `keep=1s`, and the two others lost their disks. A minute-old window then gave 410 on both, and all ten watched objects were deleted from the store.

**Cause.** The emptied nodes gave up their gap once every member had answered without it, and never asked the store. They then stated that removal as their own, so all three seemed to agree. A node that was declared gone had no say at all.

**Fix.** A gap is given up on others' word only if a recent manifest lacks it, and the same holds for the lanes from which an archive could be computed. A node's say in what the store deletes is only what its own `keep` has passed (`SeriesPolicy.expired`). A holder that is gone holds deletion up until it is replaced.

**Tests.** `ColdLossTest.oneShortKeepSpreadsNeitherToEmptiedNodesNorToTheStore` and `onlyANodesOwnKeepCountsForTheStore`.

**Cost.** While the store is down, a new node can't learn that the start of its history has expired, unless its own `keep` says so.

**Since 0.4.0** [an agreed removal](../agreed-removal.md) has replaced this fix, and its tests hold the new rule.
