# A cluster of one refused a backup that was taken while it ran

**Found** by reading, and shown on a real node by copying `synced` 0.3 s after the journal.

**Cause.** The mark was then ahead of the journal, which counts as damage. A cluster of one refused to start on that, and advised restoring a backup.

**Fix.** A damaged copy starts as an old copy. It can't be adopted, so its lane goes on only through an accepted loss.

**Test.** `BackupsTest.aClusterOfOneIsRestoredFromABackupWhoseMarkWasReadAfterItsJournal`.
