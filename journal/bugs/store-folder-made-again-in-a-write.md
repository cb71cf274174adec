# A cold store's folder that went away during a write was made again

**How it showed.** `RunningAuditTest.aColdStoreThatTheNodesCannotReachIsNoDamage` could not move the folder back, once, on a starved machine: the node had made a new one.

**Cause.** A call checked the folder's id when it began, and then made any missing folder, the root included. By reading, a write could so succeed in an empty mount point.

**Fix.** The root is made only while the store has no id, and each call checks the id again when it ends.

**Test.** That one, which meets the race only by chance.
