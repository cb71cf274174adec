# A partition began the pairs of a window that it had given up, and started again

**How it showed.** Seed 91200040 with `--cold`, after every node was restored from a backup. Two owners logged that a window "can't be read", counted a rebuild of the archive, and started their partitions again. No answer was wrong.

**Cause.** A partition can learn that it misses events while a window is open. That window is then left to other owners, and only the archive is believed about it. But it still had its totals, so `EarlyPairs` began its pairs, asked the archive for its pages, and took their absence for damage.

**Fix.** Pairs are begun early only in a window that the partition will count.

**Test.** `SimulationTest.aPartitionThatMissesEventsDoesNotTakeItsArchiveForDamaged`.

**A second reading** found nothing. The first window that a partition computes only moves forward, so a window that is skipped here is never counted later. The seed failed without the fix and passed with it. Real processes were not tried.
