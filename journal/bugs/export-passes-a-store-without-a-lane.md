# `export --cold` exited with 0 and wrote no rows if a lane was absent

**How it showed.** The store had nothing of one lane. The command wrote empty tables, and said that windows from 1970 on were left out. The audit failed on the same store.

**Found by.** An independent tester of the cold store.

**Cause.** A lane that is not in the store is no damage, since it may yet be uploaded. Only the audit checked afterwards that there had been something of every lane.

**Fix.** Both call `HistoryReplay.requireEveryLane`. The export exits with 2, and writes nothing. If only an added member's lane is absent, the windows before it joined are exported, and the rest are named as left out, as before.

**Test.** `ColdAuditTest.anExportOfAStoreWithoutOneLaneFailsAndWritesNothing`.

**Cost.** An export from a store in its first minutes fails, where it was empty.
