# An export from data folders passed with an event that was never saved

**How it showed.** A node was cut off as it took a payment of 1,200, whose receipt was `unknown`. `audit --dir --records --results` exported it as saved. The cluster then gave a final 404 for it.

**Found by.** An independent tester, who checked a record of real processes against every promise.

**Cause.** `CommittedLane` read to the end of the longest log. A stopped cluster goes on from that log, but running holders may elect a leader without it.

| Option | |
|---|---|
| Stop at the highest commit point on any disk | A receipt goes out before that point is written, so saved events would be missing |
| Leave out what most folders lack | A stopped folder may be an old copy, and a restart would keep those entries |
| Leave out what most holders lack while they run | Built, and undone: [it dropped a confirmed event](export-drops-a-confirmed-event.md) |
| Leave out only what a quorum has replaced in a later term | The audit always did: it follows the copy with the latest term. Here no later term existed yet |
| Ask the running nodes | They don't know either until a leader commits, and that shows in their folders |
| Export nothing until the lane has decided | An operator who has lost most holders could not get the survivors' events out |
| **Wait for the lane, and if it does not decide, export all and fail** | Chosen |

**Fix.** An export passes only if each of its events is committed: some folder says so, or most holders have it from the leader of their present term. Otherwise it exits with 2 and names the lane, with the payment still in the files.
If a node holds the lock of any folder, it first reads the logs again for up to 10 s, until the events are committed or a later term has replaced them.
At first only that case failed, and copies or a stopped cluster still passed. On real processes they now fail too, and pass once the nodes have run.

If a holder's folder is absent, no rule can tell such an event from a saved one: the other folders are the same in both cases.

The same holds for copies that were made one after another: an entry that only the last copy has may have been committed a moment later, or never.

**Tests.** `UnsavedTailTest.noExportPassesWhileRunningHoldersHaveNotDecidedOnIt` and `anExportWaitsForALaterTermThatReplacesIt`. `anExportFromCopiesOfTheFoldersPassesOnlyOnceAllOfItIsSaved` has the copies, and `whatAQuorumHasIsSavedThoughNoNodeKnowsThat` what must still pass.

**Cost.** An export from the folders of a busy cluster reads each lane's write-ahead logs at least twice. One during a stall may take 10 s longer, and exit with 2. So may one of a cluster that was stopped under load.
