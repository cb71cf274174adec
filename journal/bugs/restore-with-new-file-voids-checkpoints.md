# After a restore with a new cluster file, earlier checkpoints failed as damage

**Found by.** An independent tester of operators' tools, at a7b1cbc49.

**How it showed.** The cluster file was made again with `init`, as the manual says, and the history was restored from the cold store. `audit --checkpoint` then said that the checkpoint was of another cluster.

**Cause.** `init` draws a new `id`, and the audit refused another id before it looked at any hash.

**Fix.** In a history that has been restored, the hashes alone decide, and the other id is only noted. They commit to every entry, so another cluster's checkpoint still fails.
Refusing the new file at the restore would not have helped clusters that were already restored with one.

**Test.** `CheckpointTest.afterARestoreItsHashesDecideWhateverTheClustersId`.

## A second reading

On a real restore with a new cluster file, its own checkpoint passed. These failed as damage: another cluster's, with and without `--from`; its own with the id edited; and its own against a history that was imported with one amount changed.
