# Under a hold, a lane that had gone back named too few windows as lost

**Fixed** by [witnesses' trails](../cutting-a-rollback.md), which replaced the dating by clocks that this file describes.

**How it showed.** A lane's three holders were reverted with their whole machines, without `mark_dir` or a cold store, while a producer kept a hold. They ran without the fourth node, and restarted once more.
When it returned, the lane stopped, and the loss was accepted. But that began 10 s before the hold, and not at the snapshot. Five saved payments of 1,200 were final as 0. Without the hold, all were incomplete.

**Found by.** An independent tester of losses, on real processes, who attacked [the fix that dates a rollback](rollback-is-dated-by-its-last-term.md).

**Cause.** The cut moved back over a term only if its frontier passed the witness's entry by 10 s. A hold keeps the two equal, so a term from after the revert counted as sound.

Two other places did not move back at all. Both handle a lane that has not yet reached the witness's entry: one at an election, and one while a loss is recorded.
They cut it at its last committed entry, as if it could not have run since the revert. In simulation the first named a time 30 s after the snapshot, and the second kept 195 entries too many.

**The first fix.** All three use `RollbackSearch`. It keeps a term only if one of its entries was written before the witness's frontier, by its leader's checked clock. Every term since the revert began later than that.
This also covers two elections within 10 s of a revert. A loss's coordinator has no entries to read, so it asks the node with the longest copy.

| Not chosen | Why |
|---|---|
| Move back while the term's last entry is recent | If the hold is older than the snapshot, that gives up the whole last sound term, which may be months |
| Cut at the last entry that is old enough, whatever its term | Every short revert would name more windows, though a term that began before a revert has no entry from after it |
| Let the witness keep the time at which its entry was written | It changes gossip, feeds and a stored file, and saves at most a horizon of windows |

**Cost.** About 20 reads of single entries for each term, before such a lane stops, and one more kind of request between peers. Under a hold, terms that began up to a horizon before the snapshot may be given up too.
So may a longer term, if the copy can read none of its older entries.

**A closed lane.** The entry that closes a leaving node's lane has a frontier that is no time, so every term looked older. In simulation, holders that were shown only that entry dated the loss 39 s after their snapshots.
The search now takes the time of the node's removal, which the lane had passed before it closed, and dates the loss 10 s before the snapshots.
If the searching node has not heard of the removal, or its copy is closed again, no time is known. The loss then begins with the lane, so all windows since are incomplete. This was not run on real processes.

**One slow clock** does no harm. In simulation, each holder in turn ran on with the snapshot's time, and the loss began before the snapshots. An entry has the time that most clocks agree on.

**What that left.** If all holders' clocks go back with their disks, and the lane runs through two terms without the witness, the first looks sound. In simulation the loss began 10 s after the snapshots.
That log has the same terms and times as one whose snapshot was taken after that term, and the witness knows just one later entry. So no search of it can tell them apart.
The only cut that needs no clock is the lane's first entry, which would make every rollback cost all history. A witness that kept a hash from each term could tell, and the second fix is of that kind.

**A revert after the lane has moved** stopped no lane, if all nodes started together. That is right: 3 s after the closing, the node was removed and the new holder had every entry, so the reverted holders caught up.
In simulation, four payments from after the snapshots were final with their amounts on all owners, 3 s and 12 s after the closing. `RevertedRemovalTest` has both. A revert right after the closing stops the lane.

**A holder that never became whole** after the accepted loss is [another bug](rollback-keeps-entries-in-which-copies-differ.md).

**Tests.** `RollbackDateTest` has the three places, a hold that is older than the snapshot, the closed lane and one slow clock. Its `norDoesALaterTermLookSoundIfAllClocksWentBack` failed until the second fix.
