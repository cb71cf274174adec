# `mark_dir` misses a revert to before a restore

**Found by.** The simulator, in seed 100 of `--disasters` at the commit "Cut a lane that has gone back by its witnesses' trails".

**How it shows.** Two of three nodes are emptied and the third is moved, so the accepted loss takes a new identity. Then all three disks are reverted to snapshots from before that. Two nodes notice nothing, and give finals that lack the events of the new identity.

**Cause,** by the seed's log and by reading. Marks are named by identity, so that a rehearsal can't outdate the live cluster's. An emptied folder therefore leaves its predecessor's mark in place, and the snapshot finds it and passes for current. The nodes go on as the parent, and their receipts name that identity. These are the same steps as a rehearsal on the cluster's own machines, after which the parent must run on. 0.3.0 noticed the revert, and let rehearsals harm the marks.

**A wrong guess.** That the snapshot found no mark, and missed those of other identities. Looking for those changed nothing in the run.

**Fix.** A node records on its machine that an identity is over, and a folder of that identity is then an old copy. It knows that in two cases.
A change in place takes a current folder, so it is no rehearsal: the node writes the fact before its first entry under the new identity. After a restore it needs `identities --end`, for which it asks the store once in each period of uploads.

| Option | |
|---|---|
| Delete the parent's marks | A folder with a missing mark can be adopted, and machines without `mark_dir` would gain nothing |
| Write the fact at each start with such records | A rehearsal installs its parent's records before its own, and would end that one's parent, which may run on after a cut |
| **A file `ended-IDENTITY`, written once the folder takes part** | Chosen. A node that is emptied, and catches up with the parent again, deletes it |

**What is left.** A restore whose parent has not been declared ended has the same steps as a rehearsal. That is in [the guarantees](../../docs/reference/guarantees.md#what-remains-impossible).

**Test.** `NewIdentityTest.aSnapshotFromBeforeAChangeInPlaceIsAnOldCopy` and `aSnapshotFromBeforeARestoreIsAnOldCopyOnceItsIdentityHasEnded`. Without the fix both gave a final 0 for a payment of 900, with marks and with notes. Seed 100 passes.

**Why the rest has no fix.** Take a stopped cluster, restore copies of its folders on its own machines, save an event there, and start the first folders again.
If the restore was a rehearsal, the manual promises that they go on. If it was real, they have been reverted. Disks, marks, store and commands are the same in both, so only an operator's word differs, and that is `identities --end`.
Ending the parent by default would stop every cluster that is rehearsed as the manual says. `NewIdentityTest.aSnapshotFromBeforeARestorePassesForCurrentUntilItsIdentityHasEnded` shows it, and is expected to fail.
