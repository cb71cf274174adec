# With a cold store, a raised `keep` does not bring back finals whose events are still there

**Found by.** The simulation: seed 157 of `simulate --cold` at 7d5efe34. It was not tried on real processes.

**How it showed.** A short `keep` removed some finals on their only owner, and so from the cold store. The node started again with `keep=0`, and its lane still had every event.
It answered `Removed` for those windows, and went on doing so. [The contract](../../docs/CONTRACT.md) allows that only if the events are gone too. The check was right.
No event is lost, and no final changes. It takes a `keep` that has passed those windows on all of their owners, and is then raised.

**Cause.** A start makes a gap of what was removed. `SeriesPolicy.removal` gives up such a gap in an archive only as far as the lanes lack its events.
But `ManifestComparison.giveUpRemovedStart`, which [lets a restore end](restore-waits-for-removed-history.md), gives it up as far as the store's manifest says, for lanes and archives alike.
It races with `GapFiller`: in that seed one partition was computed again, and another was not.

**Fix.** The manifest's word ends a lane's start as before. An archive now follows the lanes, as it does without a store.

**What the first try broke.** With that alone, windows that `keep` had removed, and whose entries were also lost, gave 503 for good on nodes that were `whole`. Two rules cover them:

| The loss is accepted | Those windows |
|---|---|
| before the removal | stay removed, with all before them, on the manifest's word |
| while the owners want them again | become incomplete, since `ColdReportBuilder` no longer counts them as removed |

**Tests.** `RemovedFinalsTest.soTheyAreWithAColdStore`, and `soTheyAreAfterTheLossOfEveryDisk`: plain, with a closed lane, and with both kinds of loss. A restore with a member that is gone was not tried.

**Cost.** A restore computes the windows between the two removals again, and is `whole` only once every member with a disk has answered.

**Since 0.4.0** [an agreed removal](../agreed-removal.md) has replaced this fix, and its tests hold the new rule.
