# Deleting an ended parent's folder stops its heir's uploads

**Open.** New history does not reach the cold store, and `status` says so. The nodes keep it.

**Found by.** An independent tester of operators' tools, at a7b1cbc49.

**How it shows.** Restore, end the parent, and wait until `keep` has removed a window from after the restore. Then delete the parent's folder, as the manual allows. `stored_before` stands still, and `status` names a manifest of the parent as missing.

**Cause.** `SeriesAncestry.beneath` reads the parent until the heir's own manifest has removed the time of the restore. That is later than `keep`, since only whole pieces are removed. The failed read then stops the very upload that would move that boundary.

**Until it is fixed.** Leave the folder alone. After `identities --end`, the heir's `keep` deletes the parent's data by itself.

**What to try.** Pass over an ancestor once the cluster's own `removed_before` is beyond the restore. Readers of the store without a node need that time too. No fix has been tried.

**Test.** `NewIdentityTest.uploadsGoOnIfAnEndedParentIsDeletedOnceKeepHasPassedTheRestore`, expected to fail.
