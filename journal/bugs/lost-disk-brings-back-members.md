# A disk that was given up brings back a change to the members

**Open.** `ReturningMembersTest` is expected to fail.

**How it showed.** One node was killed, and the members were changed without it. Then all other nodes lost their folders. With the cluster file from before the change,
`--accept-loss` went on from the one old disk, and all nodes became whole. When one node was then started on the folder that had been given up, all took the change from it, with its original time.

| The change | What followed | The way out |
|---|---|---|
| A fourth node was added to three | All finals waited for its lane. Once that node was started too, its lane counted as gone back, and `audit` failed | `members remove --gone --accept-loss` for the added node |
| The killed node, one of four, was removed | That node, now in service again, wrote `REMOVED` and exited, with no handing over. Two lanes had no majority, and all finals waited | The same command for the removed node |

Each way out took a second record, and so made more windows incomplete. No wrong final was seen. In the second case, 17 finals of one key from between the two records were also the same after all archives had been deleted.

**Found by.** A review of [the record of a loss](../one-record-for-a-loss.md), on real processes, with one run of each case. The model leaves out changes to the members.

**Cause.** `Layout.fits` takes any longer list of changes for a newer one. That is false once a record has given up a change. `EpochGate` does not help, for two reasons:

- The greeting passes the list before any message, and has no epoch (`PeerNetwork.learn`). So does the request of a starting node (`NodeIdentity.askPeers`).
- Installing a record cuts lanes and archives, but leaves `members/layout`. The returning node then spreads its list in the new epoch.

**Options, none of them built.**

- `ChangeLog` could count a list as differing if its further change is earlier than `knownBeforeMicros`. Finals would stop until that disk is emptied, with no second loss.
  But a node whose engine is not open yet takes a greeting's list unchecked.
- The greeting could carry the number of records, so that no list is taken from a node that has fewer. A node that hears of a record which lacks one of its changes must then refuse its folder,
  since a process's layout can't shrink. The record must tell such a change from one that was saved in a surviving lane and judged later.
