# A disk that was given up brought back a change to the members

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

**Fix.** The greeting carries the number of records, and no list is taken from a node that has fewer. A frozen node takes lists only from participants, since only theirs are in the record.
The records now come with their sender's list. A node whose own list is not a start of that one installs nothing. It stays in its old epoch, where all ignore it, and says that it must be emptied.

That verdict is not saved, which spares the record from telling a lost change from one that a surviving lane still has. Once the cluster has judged such a change, the next notice has it, and the node goes on.

**Not built.**

- `ChangeLog` could count a list as differing if its further change is earlier than `knownBeforeMicros`. All finals would stop until that disk is emptied.
- The node could cut its saved list, and restart. Its lanes would still name the lost joiner's number, which the next joiner gets.

**Tests.** `ReturningMembersTest`, and `PeerNetworkTest.noChangeOfMembersIsTakenFromAPeerThatKnowsOfFewerLosses`.
