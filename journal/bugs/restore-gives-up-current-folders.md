# `restore --dir` made a loss where every lane had a current majority

**Found by.** An independent tester of the fixes to restores, on real processes.

**How it showed.** Two folders of five were backups, and lanes had five holders. The command marked all five, and 75 s of windows became incomplete.

**Cause.** [The first fix](restore-spoils-healthy-stopped-cluster.md) counted folders, whatever the placement.

**Fix.** It takes the newest layout that a current folder has saved, and refuses if most holders of each lane are current.

**Test.** `BackupsTest.twoBackupsAmongFiveHoldersNeedNoRestore`.
