# During `restore --cold`, stored windows read as 404

**Found by.** An independent tester who recorded what readers got while a cluster was restored.

**How it showed.** Between the founding and the record, a stored final was "no such window", with `retry: false`. That took a second, or as long as an interrupted command was not run again.

**Cause.** Emptied nodes offer the present as the cluster's start, and the true one comes only with the record. Owners without any frontier gave provisional zeros, and those passed for proof that the window was empty.

**Fix.** A node relies on the start only once every lane has a frontier. Until then such a read gets 503.

**Test.** `StoreInLossTest.noStoredWindowIsDeniedWhileEmptyNodesWaitToBeRestored`.
