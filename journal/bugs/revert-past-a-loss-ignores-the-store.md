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

## A loss that took a new identity

A loss that keeps the identity leaves a lane that was not ended, whose later uploads show the revert. One that takes a new identity in place leaves the parent's objects as they were. So a revert of all machines, with their notes, still gave a final 0.

**Fix.** A restarted quorum also reads the descriptions of the store's other identities (`StoredHeirs`). If one has left this identity in place, or by a restore whose parent was declared ended, its fence counts as a frontier that the lane has had.
The lane then stops, and a loss on those folders is refused until `--identity` says which cluster goes on. After `recover reverted`, they go on as the heir with all that it has stored.
A fence does not count if the node knows of a later commit, since the parent has then run beside its heir, nor after a later loss of its own.

The other way was to record which participants had current folders, and to stop only if one of those runs as the parent. That spares a majority which was only switched off while a minority gave it up.
But it gives the wrong final again if the survivor comes back empty, and no record of 0.4.0 has that fact.

**Cost.** Such a majority no longer goes on by itself, if it has committed nothing since it was given up. It joins the heir when it reaches one of its nodes, or waits for an operator.
Each poll lists the store's identities, and makes about six requests for each that is not an ancestor. Like all of the store's evidence, this counts only if it comes within 3 s, so delete the folders of old rehearsals.

**Tests.** In `NewIdentityTest`: `theStoreShowsARevertToTheLastMomentBeforeAChangeInPlace`, and the three that follow it.
`aMachineThatGoesBackToTheParentWithAnEmptyFolderIsCurrentAgain` had let two folders from before the change go on as the parent, which is this bug. They now do so while the store is out of their reach.

## A second reading of the heir

On real processes, the heir of a change in place stopped the parent's lanes, and a loss without `--identity` was refused. Going on as the heir kept its finals. Going on as the parent [made all of its past incomplete](chosen-parent-loses-its-past.md).
A killed cluster started by itself after two rehearsals, and with two unreadable identities in its store. A slow store was not tried.
