# A rehearsal took a running cluster's store if it could not write its claim

**Found by.** An independent tester of the fixes to restores, on real processes.

**How it showed.** The store refused writes for 25 s. The rehearsal exited with 0, and once writes worked it shut the running cluster out.

**Cause.** We took nodes that can't write for harmless, so that a full store would not stop a restore. They are harmless only until they can.

**Fix.** No node writes to the store until the claim has been granted. Each look writes the claim again, since the running cluster could not have written its refusal either.
At first the whole restore waited for that, which was [a bug of its own](restore-waits-for-a-full-store.md).

**Test.** `StoreInLossTest.aRestoreThatCanNotAskWritesNothingUntilItHas`.
