# A file counted twice after a restore

**Found by.** An independent tester of the known limits, on real processes.

**How it showed.** A file was sent and uploaded, and the cluster was restored from the cold store. The same `send` then exited with 0, and the payment was in two final windows.

**Cause.** The record of a restore says how far the store's description knows the changes, and nodes search the lanes only from there. The uses of operations' keys share that mark, but the store had no table of them.
A node asked its peers for 5 s, and then took its empty table for whole.

**Fix.** [The table is in the store](../keys-in-the-cold-store.md), before any manifest whose mark passes its newest use. A node that starts from a record reads it, and its ancestors' up to each fork. Until it has, or a peer has sent the keys, it answers that it can't tell.
An upload now takes the mark as it begins. It had been noted once a second, so a stored window could be ahead of it.

**What is left.** A store that 0.4.0 wrote last has no table, and looks like one of a cluster that never got a file.

**Cost.** While the table has entries, each manifest costs one more listing, and an upload of the table if it has changed.

**Tests.** In `NewIdentityTest`: `eachRestoreKnowsTheFilesOfItsAncestorsButNoneThatTheySentLater`, `aRestoredNodeCanNotTellWhetherAFileWasSentUntilTheStoreHasAnswered` and `theStoreKeepsFewTablesOfKeysAndMendsTheNewest`.

## A second reading

With one bit of the table flipped, [the file counted twice again](damaged-keys-count-a-file-twice.md). So it could with [deleted tables, or backups of different ages](missing-keys-count-a-file-twice.md).
