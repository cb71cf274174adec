# `audit --url` called sound history damaged while the cold store was down

**How it showed.** The store gave only 503s, or its folder was away. The audit printed `DAMAGE`, and exited with 1. With young history it did the opposite: it compared no final, and passed.

**Found by.** An independent tester of the cold store. The pass was found by the test for this fix.

**Cause.** A node that fails a request counts as one that has nothing, so that an audit outlives a node. When the store is down, all nodes fail alike.

**Fix.** If a node that had answered fails, and anything seems wrong afterwards, or no node is left, the command says that it could not finish, and exits with 2. `export` and `checkpoint` do the same.
A node that is down from the start is treated as before, so the next run gives a verdict.

**Test.** `RunningAuditTest.aColdStoreThatTheNodesCannotReachIsNoDamage`.
