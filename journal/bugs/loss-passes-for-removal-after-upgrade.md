# A loss passed for a removal after an upgrade

**Found by.** A reviewer of [the agreed removal](../agreed-removal.md). It was listed as a limit.

**How it showed.** Under 0.3.0 one node's own `keep` had removed history that the others kept. After the upgrade their copies vanished before it had copied that back. The history, and all before it, then read as 410.

**Cause.** Old folders record no agreed time. One disk's own removal counted as the cluster's once no member had those entries.

**Fix.** A node's inventory now says how far it has removed by itself. The removal counts only as far as most of the lane's holders show one. Anything else is a gap: nodes are not whole, and `recover` marks its windows incomplete.
Requiring every holder was rejected, since one disk that is replaced during an upgrade would then need an operator.

**What is left.** If most holders had removed it, and the only one that kept it loses its disk, it is a 410. The audit of stopped folders still goes by each folder's own removal.

**Cost.** If all had removed it, and most then lose their disks before they have met, an operator must accept the loss of history that was not wanted. An inventory has one more boundary.

**Tests.** `RaisedKeepTest.theOnlyDiskThatIsLeftCannotShowWhetherTheOthersHadRemovedItToo` required the 410, and now forbids it. `whatMostHoldersHaveRemovedCountsAsRemovedThoughTheThirdIsEmptiedAtOnce` has the other side. In `HistoryTest`, the story of a removal that counts now has two holders that removed, and `whatOnlyOneHolderRemovedAndNobodyHasIsLacked` has the old one.

## A second reading

Only the changed tests were read. `RaisedKeepTest` now forbids both a 410 and a result until the loss is accepted, and `HistoryTest` keeps its assertions for a removal by two holders, beside a new test for one. Neither is weaker.

## Why the rest has no fix

Take three holders of 0.3.0, of which two have removed a stretch, and the third is then emptied. Whether the third had removed it too, or had kept it, the disks that are left have the same bytes.
The first is how every cluster with `keep` looks when one disk is replaced during its upgrade, and that must not need an operator. In the second, a `keep` that most holders had been given has passed that history.
