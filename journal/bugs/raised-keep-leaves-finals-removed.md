# With a cold store, a raised `keep` does not bring back finals whose events are still there

**Open.**

**Found by.** The simulation: seed 157 of `simulate --cold` at 7d5efe34. It was not tried on real processes.

**How it showed.** A short `keep` removed some finals on their only owner, and so from the cold store. The node started again with `keep=0`, and its lane still had every event.
It answered `Removed` for those windows, and went on doing so. [The contract](../../docs/CONTRACT.md) allows that only if the events are gone too. The check was right.
No event is lost, and no final changes. It takes a `keep` that has passed those windows on all of their owners, and is then raised.

**Cause.** A start makes a gap of what was removed. `SeriesPolicy.removal` gives up such a gap in an archive only as far as the lanes lack its events.
But `ColdReview.giveUpRemovedStart`, which [lets a restore end](restore-waits-for-removed-history.md), gives it up as far as the store's manifest says, for lanes and archives alike.
It races with `GapFiller`: in that seed one partition was computed again, and another was not.

**Tried.** With `giveUpRemovedStart` for lanes only, the test below gets its final, and the seed passes. It is not in, since it is not shown to be safe.
After the loss of every disk, an archive's start would then be given up only once all members with disks have answered, and the lanes have learnt their own removals from the store.
The windows between the two removals would have to be computed from the store's oldest entries. If any of that fails, a restore does not end, which is worse than this bug.
So the fix needs stories of a restore under `keep`: with a member that is gone, with a closed lane, and with oldest entries that the store has lost.

**Test.** `RemovedFinalsTest.soTheyAreWithAColdStore`, which is expected to fail. The same story without a store passes.
