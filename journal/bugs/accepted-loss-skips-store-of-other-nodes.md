# An accepted loss dropped stored events if the first node did not see the store

**Found by.** An independent tester of the cold store, on real processes.

**How it showed.** All nodes were restored from backups, and the first lacked the store. A payment that was final and stored after the backups became incomplete, with a sum of 0.

**Cause, fix and test.** As for [a restore from the store alone](restore-cold-gives-up-all-history.md).

**The same mistake with all nodes.** If every mount is missing, all agree on an empty store. So a restore also waits while the store has nothing of the cluster, and restored nodes write nothing there that could pass for it.
`StoreInLossTest.aRestoreWaitsIfNoNodeSeesTheStore` shows that.
