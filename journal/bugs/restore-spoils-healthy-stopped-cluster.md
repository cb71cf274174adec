# `restore --accept-loss --dir` recorded a loss on a stopped, healthy cluster

**Found by.** An independent tester, from reading, and then on real processes.

**How it showed.** No folder had been touched since `down`. The command exited with 0, and 73 s of windows were incomplete for good.

**Cause.** It marked every stopped folder as a backup, since a block snapshot does not look like one. That made the wait which it then found.

**Fix.** It judges the folders first, as a start would. If most holders of every lane are current, it exits with 1, and names the `touch` that marks a snapshot. A folder that last ran with a cold store, and now has none, does not count as current.
We first meant to start the nodes unmarked, and ask them. But reverted snapshots would then have given finals without their events.

**Test.** `BackupsTest.aRestoreOfStoppedFoldersThatLookCurrentIsRefusedUntilTheyAreTouched`.

**Cost.** Whoever reverts a local cluster to snapshots without `mark_dir` must run that `touch`, as on real machines.
