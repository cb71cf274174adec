# With a cold store, the restore of a backup that was older than keep did not end

**Found by.** An independent tester of the operator's tools, on real processes.

**How it showed.** A backup was restored after `keep` had passed its end in the store. The loss was recorded and finals flowed, but the command waited for one `keep` of running time, or for good without one.
Meanwhile no node was `whole`, and the windows between the backup and the store's start gave 503 in place of 410.

**Cause.** [A removed stretch in the middle of a series](longer-keep-never-whole.md) stayed a gap. The loss rightly did not cover it.

**Fix.** It is now a removed gap. Here only the store remembers the removal, so a holder notes the manifest's start as its own furthest removal (`ManifestComparison`). The backup's windows stay readable.

**Test.** `RemovedFinalsTest.aBackupThatEndsBeforeTheStoreBeginsIsRestoredWithAllThatItHas`.

**Since 0.4.0** [an agreed removal](../agreed-removal.md) has replaced this fix, and its tests hold the new rule.
