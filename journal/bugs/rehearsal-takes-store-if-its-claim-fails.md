# A rehearsal took a running cluster's store if it could not write its claim

**Found by.** An independent tester of the fixes to restores, on real processes.

**How it showed.** The store refused writes for 25 s. The rehearsal exited with 0, and once writes worked it shut the running cluster out.

**Cause.** We took nodes that can't write for harmless, so that a full store would not stop a restore. They are harmless only until they can.

**Fix.** The restore waits, and says why. Each look writes the claim again, and counts only if that works, since the running cluster could not have written its refusal either.
At first a failure began the 7 s anew. The seeds 43, 58 and 60 of `--cold --disasters` then waited over 30 s for finals.

**Test.** `StoreInLossTest.aRestoreThatCanNotAskWaits`.

**Cost.** A restore from backups or empty disks needs a store that takes writes. Other losses still only read it.
