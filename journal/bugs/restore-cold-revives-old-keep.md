# `restore --cold` brought back an old `keep`, which deleted the only copy of history

**Found by.** An independent tester of the cold store, on real processes.

**How it showed.** A cluster's `keep` went from 17 s to 0 at a restart. A later restore into a new folder had 17 s again, and deleted a stored payment within half a minute. Two clusters of five were affected.

**Cause.** The new cluster file got every setting of the stored description. Those that may change are one node's at one time, and descriptions that differ only in them have the same rank, so a hash chose.

**Fix.** `LocalPlan.fileOf` takes only the fixed settings, and the command says so. Ranking descriptions by time would still have let one node's mistyped `keep` win.

**Test.** `LocalPlanTest.aRestoredClusterTakesNoSettingThatDeletesOrThatNamesAnotherClustersFiles`. It gives the settings directly, so no hash decides whether it shows.

**Cost.** An operator sets `keep`, `grace` and the like again after a restore into a new folder.
