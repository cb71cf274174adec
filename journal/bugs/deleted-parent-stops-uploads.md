# Deleting an ended parent's folder stops its heir's uploads

**Found by.** An independent tester of operators' tools, at a7b1cbc49.

**How it showed.** Restore, end the parent, and wait until `keep` has removed a window from after the restore. Then delete the parent's folder, as the manual allows. `stored_before` stood still, and `status` named a manifest of the parent as missing.

**Cause.** `SeriesAncestry.beneath` read the parent until the heir's own manifest had removed the time of the restore. That is later than `keep`, since only whole pieces are removed. The failed read then stopped the very upload that would have moved that boundary.

**Fix.** Once the cluster's `removed_before` has passed the restore, a series begins at its first own piece, and the ancestor is not read. The next manifest says so, for readers without a node.
Taking a missing parent for a removed one was rejected: a folder that is deleted too early is a loss, and must still be named.

**Cost.** None. A series of which the heir has stored nothing since the restore still reads its parent.

**Test.** `NewIdentityTest.uploadsGoOnIfAnEndedParentIsDeletedOnceKeepHasPassedTheRestore`, which also restarts all nodes, and restores the heir.

## A second reading

On real processes, with a member that had been removed before the restore: uploads went on, also after a restart. The store passed its audit, and could be restored.
