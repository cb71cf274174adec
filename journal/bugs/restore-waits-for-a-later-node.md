# `restore` waited without end if the members had changed since the backup

**Found** on real nodes, with one backup from before `members add` and one from before `members remove`.

**Cause.** `restore --dir` waited for every node in the cluster file, but one that its peers have never heard of does not listen. For a removed node it advised a start, which that node refuses.

**Fix.** It waits only for the members that the backups know, and names the others. For a member that does not answer, it also names `members remove --gone --accept-loss`.

**Test.** `BackupsTest.aRestoreDoesNotWaitForANodeThatWasAddedAfterTheBackup`.
