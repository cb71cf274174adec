# `restore --cold` never ended if the store lacked a recent object of a lane

**Found by.** An independent tester of the operator's tools, on real processes.

**How it showed.** Three nodes uploaded, and were killed and emptied. One recent object of a lane was deleted, as a copy of a running cluster's store may lack it. The command recorded the loss, and then waited for good, as did finals.
Since [a related fix](accept-loss-waits-for-a-later-gap.md) it exited with 1, and a second run finished. But if a local cluster was stopped between the two, the second said "nothing to restore", and pointed to `up`. That waited for 303 s, and stopped the nodes again.

**Cause.** The survey for a record reads back only what a current holder lacks. A restore has no such holder, so its record believes the manifests. The nodes find the gap afterwards, and one run made one record.
Their folders are current by then, so `restore` does not start them. And `up` did not know this wait as one that only an operator can end.

**Fix.**

- If the nodes refuse a run of `restore --cold` after a record, and every lane has its majority, the command prints the missing times, and gives its word anew. It has already said that it goes on without all that the store lacks. It also asks for a refusal while it waits for the nodes to be whole, where it could have waited for good too. It gives up after five records. `--accept-loss` alone still makes one.
- If all nodes answer, and finals have waited for 20 s for entries that none has, `up` leaves them running, and names `restore --accept-loss`.

| Other option, not built | Against |
|---|---|
| The survey of a restore lists every object | Every restore would stand still for it, and 13 months are 190,000 pieces a series |
| It lists only the newest | It misses older objects, and damage within one |
| `restore` starts stopped folders that look current | [Reverted snapshots](restore-spoils-healthy-stopped-cluster.md) would give finals without their events |

**What remains.** An object that no node misses until the command has ended needs `restore --accept-loss` then.

**Cost.** Nothing with a sound store. A lost object of a lane took two records, and with one of an archive too it took three, in 26 to 29 s in all. The command does not pause for objects to be put back.

**Tests.** `ColdRestoreTest.oneRunIsEnoughThoughTheStoreLacksRecentObjectsOfALane` and `nodesThatWereStoppedAfterTheFirstRecordOfSuchARestoreGoOn`, both on real processes and through to new finals.
With a horizon of 2 s, the second story's nodes once got ready without the lost entries, so it has 10 s.
