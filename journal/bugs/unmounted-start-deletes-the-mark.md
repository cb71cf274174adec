# With `mark_dir`, one start before the volumes were mounted made all folders copies

**Found** on three real nodes, by following the advice to put the data back. The cluster then waited for `adopt`, which could no longer tell a snapshot from the original.

**Cause.** A start on an empty folder began a mark of its own, and deleted all others.

**Fix.** The others go with the journal's first write, before anything is acknowledged. A node that only waits writes none.

**Test.** `FolderGuardTest.startsWhileTheVolumeIsNotMountedLeaveItsMarkAlone`.
