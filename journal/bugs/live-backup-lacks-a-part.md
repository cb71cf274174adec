# A backup of a running node could lack the part that its head names

**Found by.** An independent tester of [the long history's fix](../a-long-history.md), on real processes. It came with that fix, so no release has it.

**How it showed.** One node had `keep`, and 7 MiB of statements. One more ran while `tar` was copying `members/` to a slow reader. After `recover backup` the node knew no field, and gave no final.

**Cause.** `tar` lists a folder, and reads its files later. The statement ended a part, so the copy had a head that named a file which was not in the list. The whole record then counts as missing, and `keep` had removed the statements from the lane. With several nodes, any other folder or a cold store mends that.

**A first fix** had the head hold the newest part's changes too, and not name that part. That covered one statement, but not 512 KiB of them.

**Fix.** Only a file that is in the list can be in the backup, so the newest changes must always lie in a file that exists already. The last part is now the one that grows, and the first lies in the head.
Each part names the changes before it, and says how far the chain up to it is complete. A head whose later parts are missing, or were read too early, counts as far as its parts go. That is never less than the node had saved when the backup began.
A damaged part also costs only the changes from there on now.

| Not chosen | Why |
|---|---|
| A head that keeps all recent parts | A burst of statements is quadratic again |
| Empty files in advance, for all later parts | `tar` may read one while it is empty, and the head afterwards |
| Using the parts that are there, as they were | They lack what the head had when the list was made. And they are complete only up to their last change, which `keep` may have passed long ago |
| No head at all | Each part would have a copy of the table of keys, of up to 13 MB |

The same test showed [a second way for such a backup to fail](slow-backup-gives-no-finals.md).

**Cost.** A node with over 512 KiB of statements writes two files at each save, and no more bytes than before. Others write one.
The first start after an upgrade splits a longer record once. A backup that lists `members/` before that, and reads it afterwards, has only the first part.

**Tests.** In `LongHistoryTest`: `aBackupHasItEvenIfAStatementRunsWhileTheFolderIsCopied`, `andIfManyDoItHasAllFromBeforeItBegan` and `soItHasIfItsPartsAreCopiedLongBeforeItsHead`.

## A second reading

On three real nodes, seven statements of 125 KB ran after `members/` was copied. The restore had the earlier field, gave finals, and took a further statement.
