# A file could count twice after a restore, if its table of keys was missing

**Found by.** A developer, by reading, after [the damaged table](damaged-keys-count-a-file-twice.md). Both ways were then shown in the simulator.

**How it showed.** A restored node was sure that it did not know a file that had been sent, in two ways:

- The objects in the cold store's `keys/` were deleted.
- There was no store, and the backups were of different ages. The node with the newest was silent for some seconds after the restore.

**Cause.** Nothing said that there was a table to wait for. So a node took an empty listing, or 5 s without an offer, for proof that there were no keys.

**Fix.** Each manifest names the time of the newest use in the store's table, and each participant of a loss reports that of the table on its disk. The record keeps the latest.
A node answers that it can't tell until it has that use, from a peer or the store, or until it has expired. An operator can give it up with an empty object, which the log names.
A time takes 16 bytes in a record, where the table would take megabytes. Waiting for every member's word was rejected, since one dead node would stop all files after any loss.

**Cost.** While a node waits, it refuses files and scripts, and `keep` deletes none of its lanes. Deleting a damaged table no longer ends that by itself.
Without a store, the wait lasts for up to 7 days if the only disk with the table is lost just after the restore. `send --again` works meanwhile.
A manifest or record without keys has its old bytes.

**What is left.** A use that no backup and no store has leaves no trace, as [the guarantees](../../docs/reference/guarantees.md#what-input-cant-show) say. Nor do the manifests and records of 0.4.0 name any.

**Tests.** In `NewIdentityTest`: `deletedTablesOfKeysDenyNoFileUntilTheyArePutBackOrGivenUp` and `withoutAStoreOlderBackupsDenyNoFileThatTheNewestKnows`.

## A second reading

On real processes, `send` saved nothing while the deleted tables were awaited, and worked once the object that the log names was made. An emptied node and a second restore both knew a later file.
`status` said "all 3 nodes ready" during the wait. Restores without a store from backups of different ages were not tried.
