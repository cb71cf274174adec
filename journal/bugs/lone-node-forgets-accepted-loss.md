# A cluster of one node forgot its accepted losses if their file was damaged

**Found by.** Reading `LossState.savedOn`.

**Cause.** A damaged `losses/records` counted as missing, since peers send the records again. A lone node has no peer. After `restore --accept-loss`, nothing else says that the time since the backup is incomplete.

**Fix.** Such a node refuses to start, as it does with a damaged journal. A file that somebody has deleted is still not noticed.

**Test.** `LossAgreementTest.aLoneNodeDoesNotStartWithoutItsRecords`.
