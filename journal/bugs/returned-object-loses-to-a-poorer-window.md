# An object that is put back loses to a poorer window

**Fixed.** Events were lost, but only from `incomplete` windows: no `final` result was wrong. 0.4.0 has the bug too.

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

**Cause.** Owners told what they must not compute from a window's label: only a final one could have events that no lane has. That holds for one loss, and not for two.
So `GapFiller` computed the window from lanes that lacked its events, and the result was kept and uploaded. [Garbled reads](garbled-reads-count-as-a-loss.md) used to lead to the same end.

**The same mistake elsewhere.**

- Without a store, the other owners computed such a window while its only archive was out of reach.
- A lane that has gone back is cut without a lost entry. The store's windows of that time were safe from a live owner, but not from `GapFiller`.
- An upload could replace a damaged manifest though the node lacked windows that can't be computed. The exception was meant for a lane's lost entries.
- [A node was `whole`](whole-without-an-irreplaceable-final.md) without such windows.

**Fix.** The records now say which windows are *irreplaceable*: some archive had them when a record took their events from the lanes, and at each later record. No owner computes those.
If no archive has one, `recover` names it as at risk, and the record of that loss lets owners compute it from what is left.

| Option | |
|---|---|
| Protect the affected windows before the store's end | It misses disks, and a hole in the store would give 503 for ever |
| Compute a window only once every member has said that it lacks it | One dead node would keep the first incomplete windows after a loss from being read |
| Protect all affected windows that the last record found stored | Windows that owners had computed from the lanes would need an operator for no gain |
| **Follow the records in order** | Chosen. A record already has the store's windows, so those of 0.4.0 count too. New ones add what only disks have |

**Cost.** Such a window gives 503 while no copy can be read, where it gave a poorer answer. If the copy is gone for good, an operator must accept that. A record has one more field, which is left out when empty, so older records keep their checksums.

**What is left.** A record of 0.4.0 does not say what only disks had, so those incomplete windows are not protected.
After a lane has gone back, two archives may each have a version of an incomplete window. Nothing compares them, and the store keeps the one that is uploaded.

**Test.** `HarmedColdStoreTest.anIncompleteWindowKeepsItsEventsOnceItsObjectsAreBack` and `itIsComputedFromWhatIsLeftOnceThatLossIsAcceptedToo`, and `WindowsAfterLossTest.anIncompleteWindowIsNotComputedWhileItsOnlyArchiveIsOutOfReach`.

**Rerun.** On real processes the window gave 503 while its objects were away, and 1200 once they were back. With the objects gone for good, `recover` offered a plan, after which the window was `incomplete` with 0, and all nodes were whole.

## A second reading

An independent tester reran the case, and tried two more, once each on real processes. All held.

- 0.4.0 lost two disks, and then a lane in the store. After the upgrade every window was as before. With an archive's objects away its windows gave 503, and with them back they were the same. With them deleted, one `recover backup` made the nodes whole, and the audits passed.
- Without a store, all holders lost a lane's older entries. The incomplete windows kept their sums through that record, an emptied disk and a swap of members. Once `keep` had passed them, an emptied node became whole, and no plan was left.
