# A restore waited while the cold store was full or read-only

**Found by.** An independent tester of the cold store, on real processes.

**How it showed.** All disks were lost, and the store could be read but refused writes. The restore waited, and no stored window could be read meanwhile. Release 0.2.0 went on.

**Cause.** The record waited until its claim was written, which was [the fix for a worse bug](rehearsal-takes-store-if-its-claim-fails.md). But only the first write to the store needs that claim.

**Fix.** If a write fails while the nodes ask, the record is made all the same, and says that its claim is open. Its nodes only read the store until the claim has gone unrefused for 7 s, or the store's description has that record (`ColdTakeover`).
The mark is in the record, so it holds for a node that is restarted, emptied or added. If the old cluster refuses later, the restored one goes on reading. Status names the object to delete once the old machines are off.

**Tests.** `StoreInLossTest.aRestoreNeedsNoRoomInTheStore` and `aRestoreThatCanNotAskWritesNothingUntilItHas`.

**Cost.** Uploads begin up to 19 s after the store takes writes again. The mark is a value of the record's `run` that no command gives, so no byte moves. 0.2.0 ignores it, and takes the store without asking, as after any restore.
