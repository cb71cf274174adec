# A rehearsal that was given the live store shut the running cluster out

**Found by.** Reading the manual, which only warned of it.

**How it showed.** `restore --cold` into a new folder, with the URL of a cluster that ran, recorded a loss and wrote it into the store. The running cluster could upload no more.

**Cause.** A restore took every store for that of a dead cluster.

**Fix.** It asks through the store, and a running cluster refuses ([the options](../whose-store-it-is.md)). The refusal stays in the store, so a forgotten rehearsal does not go on when the cluster is stopped one day.

**Tests.** `StoreInLossTest.aRestoreIsRefusedWhileTheClusterRunsAndOnlyAnotherRunTriesAgain`, and `ColdRestoreTest.aRehearsalThatIsGivenTheStoreOfARunningClusterIsRefused`.

**Cost.** A restore with a store takes 7 s longer. A cluster with a store makes three listings every 2 s.

**Still open.** A cluster that is stopped, or can't reach its store, gives no answer. The store and the command are then the same as after a real disaster, in which the restore must go on.
`StoreInLossTest.norDoesItHarmAClusterThatIsOnlyStopped` is expected to fail.
