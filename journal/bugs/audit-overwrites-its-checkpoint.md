# An export overwrote the audit's checkpoint, or its given-up events

**How it showed.** `audit --checkpoint F --records F` exited with 0, and the checkpoint was gone. `--given-up F` likewise shared its file with any other export, and overwrote that of `--checkpoint` or `--check-alerts`.

**Found by.** A tester of the operator's tools, by reading.

**Cause.** `Audit` [compares the names of its files](audit-exports-share-a-file.md), but never gets those two.

**Fix.** `AuditCommand` compares them with all the others before anything is written, and exits with 2. It does so again once the file of `--given-up` exists.

**Test.** `AuditTest.noExportOverwritesTheCheckpoint` and `GivenUpUnderKeepTest.theExportNeedsAFileOfItsOwn`.

**Cost.** None.
