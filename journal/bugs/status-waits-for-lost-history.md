# `status` said to wait for history that was on no disk

**Found by.** An independent tester of the operator's tools, who gave up a cold store by the manual's steps.

**How it showed.** The store had the only copy of the lanes' first five minutes, and was lost. After the restarts, `status` said "history is being copied" and "Wait until every node is whole", for as long as it was watched.
Old windows gave 503, and `recover` listed no plan. `recover backup` did fit, but neither the commands nor the manual's steps named it.

**Cause.** A node reported entries that it could find nowhere only if a final needed them. Every other gap counted as one that is being filled.

**Fix.** A node now reports each lane with a gap that it has sought on all members, and that a fresh manifest of its store lacks. If all members answer, no store fails and finals flow, that is the incident `lost-history`. It names `recover backup`, and `recover` lists that plan.
The survey's lists of gaps alone would not do. They look the same just after a restore from the cold store, while the nodes still read its manifests.

**Cost.** One more kind of symptom in the survey, within the unreleased peer version.

**Test.** `WindowsAfterLossTest.statusSaysThatWaitingDoesNotBringBackHistoryThatAllHoldersHaveLost`.

## A second reading

An independent tester reran the case, which held. Then the lanes' older entries were left to a store that took 4 s for each call, and later failed all of them. A node was emptied, all were restarted, and at last all were restored. Each node was asked for its diagnosis every second or so, and none said `lost-history`.
