# A revert to before an accepted loss gave a final 0, though the cold store had the event

**Found by.** An independent tester of [the cold store as a witness](reverted-snapshots-give-wrong-finals.md), on real processes.

**How it showed.** After a block snapshot, 1,200 cents were saved and uploaded. Two disks were lost, and the loss was accepted. All nodes were then reverted to the snapshot, and the window was final with 0.

**Cause.** `StoredFrontiers` ignored a manifest of any other epoch than the node's.

**Fix.** Of a later epoch, it takes the entries before the cut, which both epochs share.
That alone would miss a second revert to the same snapshot, since the first one's loss cuts the lane at the snapshot's end. So it also takes the pieces which that loss has superseded.

We did not take the later epoch's own entries. They may be a rehearsal's, and would stop a sound cluster that was only switched off meanwhile.
So the store still shows nothing if it has no entry between the snapshot and the loss, or `keep` has removed them all.

**Test.** `CopiedFoldersTest.theColdStoreShowsARevertToBeforeAnAcceptedLoss`, for both kinds of loss.

**Cost.** No more requests. By reading, if two rehearsals in turn take the store of a stopped cluster, the second supersedes the first one's pieces. That cluster's lanes may then stop at its start, until a loss is accepted.

**What is still open.** A loss that keeps the identity leaves a lane that was not ended, whose later uploads show the revert. So the gap is a loss that takes a new identity in place, followed by a revert of all machines with their notes.
The store then has a child of this identity. Stopping every lane whose frontier is before that child's fence was considered, and not built: a majority that was only switched off while a minority gave it up has the same folders, and may go on as the parent.
They differ in that a survivor of the record now runs as the parent. But a record does not say which of its participants had current folders. Adding that is the fix left to try.
`NewIdentityTest.theStoreDoesNotShowARevertToTheLastMomentBeforeAChangeInPlace` shows it, and is expected to fail.
