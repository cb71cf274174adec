# A restored cluster took the removals of its running founder

**Found by.** An independent tester of rehearsals, on real processes.

**How it showed.** The founder ran on with `keep=10s`, and its restored child kept everything. A final of 1,200 that only the child had became a 410 when the child was restored in turn, or when one of its disks was replaced over slow links. A restart did not bring it back.

**Cause.** An empty node gets the founding identity first, and the records of losses some messages later. In between it counted as confirmed, and read the founder's manifests.
`Series` took their start for the cluster's `removed_before`. That was saved, outlived the records, and was gossiped to all.

**Fix.** There are two parts, and the first is enough for the bug.

- A new permit, `INFER_REMOVALS`, guards both ways of concluding that history was removed. A node has it only once it has caught up in its own lane, for which the other holders must have its records.
- A peer with other records no longer confirms an empty node's identity. Such a node now enters no folder of the store, gives no audit its history, and confirms no other node.

| Option | |
|---|---|
| Only the second part | A restore's nodes are confirmed by the operator, and have no peer with records. Two nodes that have restarted also confirm each other |
| Refuse only blank nodes | Two disks that were reverted to before a change of identity look current |
| Save the time with its identity | It needs a new format. The catalogs would still have set files aside, and a change in place must keep the time |

**What else such a node could learn,** by reading.

| | |
|---|---|
| Uploads, signatures, deleting its files in favour of the store | All need `WRITE_COLD_STORE`, which a blank node never had |
| Its catalogs | A review only leaves gaps to the store, and a node without a peer of its epoch is fed nothing, so it has none |
| The child's manifests | `SeriesPolicy.agreedStart` follows `removed_before`, so the false removal could reach them. It no longer arises |
| A parent that runs on after a change in place | The same path, and the same permit |
| Its own `keep` | It stops at the changes that the node knows, and an empty node knows none |

**Cost.** A removal that only the store remembers takes effect later, and not while a node's own lane waits for a holder. Those windows are 503 until then. A removal that 0.4.0 has saved wrongly stays.

**Tests.** `NewIdentityTest.aRestoreTakesNoRemovalFromItsRunningFounder` and `anEmptiedNodeTakesNoRemovalFromItsRunningFounder` gave `Removed` without the fix. `RecoveryTableTest.aNodeThatMayLackARecordInfersNoRemoval` has the rule.
