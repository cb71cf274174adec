# Disks that went back by under 10 s gave a wrong final

**How it showed.** Two of three nodes saved 1,200 cents, and were killed. Their journals and marks were put back in place to a moment earlier, as a block snapshot or `rsync -rc --inplace` does. The final was 0, though both machines' notes were intact.

**Found by.** It was a stated limit, which we then showed on real processes.

**Cause.** The note had only the seal's serial, which changes every 10 s. We had taken it that anything finer must make receipts wait, as `mark_dir` does.

**Fix.** After each batch with events, a worker writes the journal's place into a second note, which is named after the seal (`JournalNote`). Nothing waits for it, and it is never synced. Our first try made that file with the first event after a seal, and lost the race with a kill. It is now made with the seal.
The note still lags if its machine loses power, or if the node dies before the worker has run. [Whole machines that go back](reverted-snapshots-give-wrong-finals.md) take it with them.

**Test.** `FolderGuardTest.theNoteShowsASnapshotFromJustBeforeTheLastEvent`.

**Cost.** One job with an unsynced write for each batch with events, unless `mark_dir` is set. Its time was not measured.
