# A restore from backups gave up stored finals if the store had lost a description

**How it showed.** Backups were taken, a loss was accepted, and a payment of 900 became final and was uploaded. The nodes died, and the store lost its newest description. `restore --accept-loss` from the backups exited with 0, and that window was incomplete with 0.

**Found by.** An independent tester of the operator's tools, on real processes, who attacked an earlier fix.

**Cause.** That fix was only in `StoredCluster.find`, which nodes don't call.

**Fix.** Nodes and commands now [choose the description by one rule](restore-takes-an-older-description.md), which has the cost too. On real processes that window is final with 900.

**Test.** `LostDescriptionTest.aRestoreKeepsAnAcceptedLossAndTheFinalsSince`.
