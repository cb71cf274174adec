# Under a hold, a lane that had gone back named too few windows as lost

**How it showed.** A lane's three holders were reverted with their whole machines, without `mark_dir` or a cold store, while a producer kept a hold. They ran without the fourth node, and restarted once more.
When it returned, the lane stopped, and the loss was accepted. But that began 10 s before the hold, and not at the snapshot. Five saved payments of 1,200 were final as 0. Without the hold, all were incomplete.

**Found by.** An independent tester of losses, on real processes, who attacked [the fix that dates a rollback](rollback-is-dated-by-its-last-term.md).

**Cause.** The cut moved back over a term only if its frontier passed the witness's entry by 10 s. A hold keeps the two equal, so a term from after the revert counted as sound.

Two other places did not move back at all. Both handle a lane that has not yet reached the witness's entry: one at an election, and one while a loss is recorded.
They cut it at its last committed entry, as if it could not have run since the revert. In simulation the first named a time 30 s after the snapshot, and the second kept 195 entries too many.

**Fix.** All three use `RollbackSearch`. It keeps a term only if one of its entries was written before the witness's frontier, by its leader's checked clock. Every term since the revert began later than that.
This also covers two elections within 10 s of a revert. A loss's coordinator has no entries to read, so it asks the node with the longest copy.

| Not chosen | Why |
|---|---|
| Move back while the term's last entry is recent | If the hold is older than the snapshot, that gives up the whole last sound term, which may be months |
| Cut at the last entry that is old enough, whatever its term | Every short revert would name more windows, though a term that began before a revert has no entry from after it |
| Let the witness keep the time at which its entry was written | It changes gossip, feeds and a stored file, and saves at most a horizon of windows |

**Cost.** About 20 reads of single entries for each term, before such a lane stops, and one more kind of request between peers. Under a hold, terms that began up to a horizon before the snapshot may be given up too.
So may a longer term, if the copy can read none of its older entries.

**What is left,** by reading. If the witness knows only the entry that closed a leaving node's lane, its frontier gives no time, and only the terms' numbers decide. A leader's clock that is behind by more than the revert took can make a later term look sound.

**Tests.** `RollbackDateTest` has the three places, and a hold that is older than the snapshot.
