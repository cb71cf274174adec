# A file counted twice after a restore, if its table of keys was damaged

**Found by.** An independent tester of [the fix that put that table into the cold store](file-counts-twice-after-a-restore.md), on real processes.

**How it showed.** One bit of the newest object in `keys/` was flipped before a restore. The same `send` then exited with 0, and the payment was in two final windows.

**Cause.** A node took an older table, or none, in place of the damaged one. It logged a warning, and was then sure that it did not know the file.

**Fix.** A damaged table is treated like a store that does not answer: the node says that it can't tell. Its log names the object. The operator puts it back, or deletes it, after which the one before it counts.
A second copy of each table was considered. It doubles the uploads, and leaves the wrong answer for when both are damaged.

**Cost.** Until the operator acts, files and scripts are refused, and `keep` deletes no lanes. Other events, and all reads, go on.

A table that is missing left no trace, which was [a further bug](missing-keys-count-a-file-twice.md). Since its fix, a deleted table must also be given up.

**Test.** `NewIdentityTest.aDamagedTableOfKeysDeniesNoFileUntilItIsPutBackOrGivenUp`.
