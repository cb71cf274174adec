# A backup of 926ea8bf that was restored with `cp -r` gave final zeros

**Found** on three real nodes: a final of 1,200 cents became a final 0, and all were `whole`.

**Cause.** Such a folder has no seal. The only other sign of a copy was a modification time that a program had set, and `cp -r` sets none.

**Fix.** `lanes/format-8` is made at a node's first start, and never changes. If it is newer than the journal's last frontier, the node has not run since the file was made.
This compares two clocks, which the seal avoids. So it is used only until the node has sealed a journal of its own, and a false alarm costs one `adopt`.

**Tests.** `RecordedClustersTest.aBackupOfFormat8IsNotTakenForTheOriginal` and `FolderGuardTest.aFolderOfFormat8IsACopyIfItWasMadeAfterItsLastEntry`.
