# An object that is put back loses to a poorer window

**Open.** No fix has been tried yet. Events are lost, but only from `incomplete` windows: no `final` result was wrong. 0.4.0 has the bug too.

**Found by.** An independent tester of the cold store, with three real nodes.

**What it takes.** An incomplete window whose lane entries a later accepted loss took, no local file of that window, and its object in the store's archive missing for a moment.

**How it showed.**

1. After an accepted loss, a confirmed payment reads `incomplete`, with a sum of 1200. It is uploaded.
2. All disks are lost, and so are the store's objects of the payment's lane. The cluster is restored from the store, and the sum is still 1200.
3. The archive's objects are moved away while the nodes restart, and the window is read. Within about 3 s all three owners answer 0.
4. About 20 s later the objects are put back, unchanged. The sum stays 0, also after an upload and a restart of all.

It showed in 3 runs of 3 at a9bb19f24, and in 1 of 1 on 0.4.0. In one run that left the objects in place, the sum stayed 1200.
It breaks the contract's promise that surviving events are kept, since the store counts as a surviving disk.

A final window in the same position is not computed again. It gives 503, and is right once its object is back. But the nodes said `whole` while it gave 503.

**Cause.** `AcceptedLosses.onlyInArchives` leaves the incomplete windows out of those that `missingFromLanes` affects. So `Archives.lost` lets `GapFiller` compute them from lanes that lack their events, and the result is kept and uploaded.
[Garbled reads](garbled-reads-count-as-a-loss.md) used to lead to the same end.

**A possible fix.** Also protect the affected windows before `coldBeforeMicros`. Those whose objects are really gone would then give 503 for ever, so a further accepted loss must release them, and its record must name them.

**Test.** `HarmedColdStoreTest.anIncompleteWindowKeepsItsEventsOnceItsObjectsAreBack`, which is expected to fail.
