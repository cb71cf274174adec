# Failovers during a backup passed for a forgotten loss

**Found by.** An independent tester of the fixes to restores, on real processes. It came with [the fix for a backup across a loss](backup-across-a-loss-spoils-all-history.md), and was never released.

**How it showed.** A node flapped while a backup was read. The restore then cut the lanes there, and gave up all later history in the cold store.

**Cause.** Any term that was ten rounds above the journal's counted as a new generation. Elections get that far too.

**Fix.** A generation's first term stands for a time beyond every earlier frontier, and elections never keep up with the time. Only a step to such a term counts.

**Test.** `BackupAcrossLossTest.failoversDuringABackupAreNotTakenForALoss`, in a first generation and a later one.
