# With `mark_dir`, a start on a backup made the original a copy

**Found by.** An independent tester, on real processes.

**How it showed.** Two of three nodes were started on backups, and finals rightly waited. With the untouched originals put back they still waited, until `adopt`. Nothing was lost.

**Cause.** A start deleted the marks of the node's other folders as soon as its journal had a record, which a backup always has. [The earlier fix](unmounted-start-deletes-the-mark.md) spared only starts on empty folders.

**Fix.** The other marks go before the journal writes an entry, a skip or a standing that is not blank. Until then the node has acknowledged nothing that the original lacks. This also covers an empty folder that meets its peers, and waits.
Entries that a backup only writes again, in a checkpoint or after damage, [no longer count](../a-new-identity.md#what-went-wrong-on-the-way).

**Cost.** With `mark_dir`, one more look at each batch's first records.

**Test.** `FolderGuardTest.aStartOnABackupLeavesTheOriginalsMarkAloneWhileItOnlyWaits`.
