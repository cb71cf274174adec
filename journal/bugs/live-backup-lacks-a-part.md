# A backup of a running node could lack the part that its head names

**Found by.** An independent tester of [the long history's fix](../a-long-history.md), on real processes. It came with that fix, so no release has it.

**How it showed.** One node had `keep`, and 7 MiB of statements. One more ran while `tar` was copying `members/` to a slow reader. After `recover backup` the node knew no field, and gave no final.

**Cause.** `tar` lists a folder, and reads its files later. The statement ended a part, so the copy had a head that named a file which was not in the list. The whole record then counts as missing, and `keep` had removed the statements from the lane. With several nodes, any other folder or a cold store mends that.

**Fix.** A head does not name the newest part, and holds its changes itself until the next one is cut. Parts are half as large, so a head is no larger than before.

**Still open.** It shows if over 512 KiB of statements run while that one folder is copied, in every node's backup. A head that kept all recent parts would make a burst of statements quadratic again.
The full cure is to have no separate head: the last part would be the one that is rewritten, and say how far it is complete. Any list of the folder would then be a whole record. There was no time to try that.

**Tests.** `LongHistoryTest.aBackupHasItEvenIfAStatementRunsWhileTheFolderIsCopied`. `andEvenIfManyDo` is expected to fail.
