# A lane that had gone back named too little of its past as lost, or far too much

Both take block snapshots that pass for current, and a witness that is away while the lane goes on.

**Found by.** Trying the suspicion that a revert by seconds spoils a whole term. Eight simulated runs with an idle lane held. Reading `RollbackCheck.stopForLackOf` then gave these two cases, and both showed in simulation.

**How it showed.**

- **Too little.** Three holders went back by 68 s, in which the lane had had several leaders. They changed leaders again before the witness returned. The lane stopped, but its lost time began 100 s after the snapshot.
  So an accepted loss would have named none of the windows that lacked events.
- **Too much.** A busy leader was cut off, and the other two holders went back by 1.5 s. After the loss was accepted, every window since the cluster's start was incomplete.

**Cause.** The lane was cut where the term in the witness's entry's place began. That need not be the first term since the revert, because lost terms' numbers are used again.
Nor need it be from after the revert at all: a leader that is cut off fills the next places with entries of its old term.

**Fix.** The cut moves back over every term whose frontier passes the entry's by more than 10 s, which is more than a cut-off leader adds.
And a lower term that has ended is kept up to the entry's place, less those 10 s, if its middle was written long before the entry. That goes by the leader's checked clock.
Frontiers alone can't show it, since a hold keeps those of a later term old too. A clock that is over 10 s behind could then name too few windows, as [it can at a loss's end](../../docs/reference/guarantees.md#what-remains-impossible).

**What is left,** by reading. A witness whose entry is from after a forgotten accepted loss may still cost the lane's whole past.
This fix also [kept later terms under a hold](rollback-under-a-hold-is-dated-too-late.md).

**Cost.** A few more reads of single entries before such a lane stops.

**Tests.** In `FinalsAfterLossTest`, `theLostTimeIsIncompleteThoughTheLaneHasHadSeveralLeadersSinceItWentBack` and `aRevertBySecondsSpoilsNoMoreOfALongTerm`.
