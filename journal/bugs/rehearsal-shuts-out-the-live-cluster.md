# A rehearsal that was given the live store shut the real cluster out

**Found by.** Reading the manual, which only warned of it.

**How it showed.** A restore into a new folder, with the store of another cluster, recorded a loss and wrote it there. The real cluster could upload no more, and its next restore went on from the rehearsal's history.

**Cause.** A restore kept its cluster's identity, and took every store for that of a dead cluster.

**First fix.** The restore asked through the store, and a running cluster refused ([the options](../whose-store-it-is.md)). A stopped cluster gives no answer, so it needed steps to take its store back, and a rule that noticed two histories.
A tester broke the first such rule with `grace`, and with a rehearsal under 0.2.0.

**Fix.** Every restore gets [a new identity](../a-new-identity.md), and only reads its parent's objects. All of the first fix is gone.

**Tests.** `NewIdentityTest`, `ColdRestoreTest.aRehearsalChangesNoObjectOfItsParentNorTheNextRestore`, and the `Rehearsal` in a quarter of the seeds with `--cold`.

**Cost.** Two more requests for each series and ancestor in each review, until `keep` has passed the restore. With several identities in a store, an operator must name one.
