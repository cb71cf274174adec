# A rehearsal that was given the live store shut the running cluster out

**Open** for a cluster that is stopped, can't reach its store, or runs 0.2.0.

**Found by.** Reading the manual, which only warned of it.

**How it showed.** `restore --cold` into a new folder, with the URL of a cluster that ran, recorded a loss and wrote it into the store. The running cluster could upload no more.

**Cause.** A restore took every store for that of a dead cluster.

**Fix.** It asks through the store, and a running cluster refuses ([the options](../whose-store-it-is.md)). The refusal stays in the store, so a forgotten rehearsal does not go on when the cluster is stopped one day.

**Tests.** `StoreInLossTest.aRestoreIsRefusedWhileTheClusterRunsAndOnlyAnotherRunTriesAgain`, and `ColdRestoreTest.aRehearsalThatIsGivenTheStoreOfARunningClusterIsRefused`.

**Cost.** A restore with a store takes 7 s longer. A cluster with a store makes three listings every 2 s.

## What stays open

A stopped cluster gives no answer. The restored nodes then see the same store, command and settings as after a real disaster, so they act alike in both.
After a disaster they must upload, their `keep` must delete in the store, and the next restore must give their history. Beside a stopped cluster the last two are harm.
So no rule removes all of it and keeps those promises. [The designs that would remove some](../whose-store-it-is.md#a-cluster-that-gives-no-answer) were not built.
`StoreInLossTest.norDoesItHarmAClusterThatIsOnlyStopped` is expected to fail.

The cluster now has a way out, which its status points to. Of two histories the store follows the one with the later cut, so the cluster is restored from its own folders, once the rehearsal's descriptions are out of the way.
That costs the windows of the outage. It can't bring back what the rehearsal's `keep` has deleted. `StoreInLossTest.aClusterTakesItsStoreBackFromARehearsal` follows the steps, and then restores both old and new finals from the store alone.

**The worst harm is gone.** Any other accepted loss before those steps took the rehearsal's record from the store, and so gave up all that the cluster had saved since. On real processes the command exited with 0, and named the window of a final payment of 900 as incomplete.
The coordinator now sees that its lanes have run on after a record that they don't know, or that a folder is current which a restore took for lost. It then waits until an operator has chosen between the two histories. It can't choose itself, since old machines that boot after a real restore look the same.
That payment stays final (`StoreInLossTest.anotherLossWaitsRatherThanContinueARehearsalsHistory`, and real processes). The cost is a stall until the objects are moved.
The first rule went by frontiers, and needed the restore's claim. An independent tester broke it with `grace`, and with a rehearsal under 0.2.0, which leaves no claim (`soItDoesWithLessEvidence`).
Folders that show no time after the rehearsal still take its record if they are copies, or if it left no claim. They then look like backups from before a real loss.

A rehearsal whose credentials only read can do no harm, and [now runs to its end](restore-waits-for-a-full-store.md).
