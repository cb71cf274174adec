# A node that was given up still served its history, and wrote to the store

**Found by.** The author of [the table of recovery states](../one-recovery-state.md), on writing out its rows. It was not seen on real processes.

**How it could show.** Such a node's files have entries that the cluster has gone on without. An audit or an export that asked it got those as the cluster's history, and it could still upload them.

**Cause.** The state `GivenUp` allowed both.

**Fix.** It allows neither. `audit --given-up` reads such a folder from its disk, as before.

**Cost.** None that we know of.

**Test.** `RecoveryTableTest.aNodeThatWasGivenUpConfirmsAndAnswersNothing`.
