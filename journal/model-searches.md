# The models' searches

What SPIN searched, how many states each search had, and which rules it has shown to be needed. `model/run` has the present lists.

## The lane protocol

The steps are those of [the protocol](../docs/internals/lane-protocol.md).

These are searches at small bounds, and not a proof. In a *swap*, there are four nodes and a spare takes one holder's place. A backup is
from any moment, or is the *oldest*, from the lane's first moment. An emptied, restored, replaced or gone node is any node, unless it is named.
One follower counts notices, except in the rows marked †. The counts of states marked ‡ are from a model in which followers committed only with the leader.

| Nodes | Terms | Entries | Faults, in order | States |
|---|---|---|---|---|
| | | | **`model/run`: all finish, and hold** | |
| 3 | 4 | 2 | none | 687,225 |
| 3 | 2 | 2 | replaced, from a backup | 505,505 |
| 3 | 3 | 2 | replaced | 5,375,361 |
| 3 | 2 | 1 | replaced; a restart at any time | 3,409,103 |
| 3 | 2 | 1 | replaced; replaced, from a backup | 2,522,980 |
| 3 | 1 | 1 | replaced; replaced, from the oldest backup; the oldest backup | 159,122 |
| 3 | 2 | 1 | gone while its process runs on, and back empty; a backup | 2,846,499 |
| 3 | 2 | 2 | two emptied, overlapping | 1,256,783 |
| swap | 2 | 2 | none † | 5,329,964 |
| swap | 1 | 2 | none; the leaving holder counts notices | 217,760 |
| swap | 1 | 1 | leader replaced | 515,092 |
| swap | 1 | 1 | leader from a backup | 115,394 |
| swap | 1 | 1 | spare emptied; leader from the oldest backup | 905,794 |
| swap | 1 | 1 | leaving holder emptied; leader from a backup | 1,596,638 |
| swap | 1 | 1 | leaving holder gone; leader from the oldest backup | 822,416 |
| swap | 1 | 1 | the same, and the gone one comes back empty after its removal | 856,815 |
| 3 | 2 | 1 | two backups that know that they are copies, overlapping | 652,746 |
| 3 | 1 | 1 | three such oldest backups, overlapping | 65,710 |
| 5 holders | 2 | 1 | none | 91,014 |
| 5 holders | 1 | 1 | emptied | 61,693 |
| 5 holders | 1 | 1 | replaced, from the oldest backup | 188,690 |
| 5 holders | 1 | 1 | a follower emptied, and the leader from the oldest backup, overlapping | 541,253 |
| 5 holders become 3 | 1 | 1 | none | 28,517 |
| | | | **`model/run --long`: these finish, and hold** | |
| 5 holders | 1 | 1 | the oldest backup, and emptied, overlapping | 2,267,221 |
| 5 holders | 1 | 1 | two emptied, overlapping | 5,409,801 |
| 5 holders | 1 | 1 | a follower from the oldest backup; a restart at any time † | 1,079,796 |
| 5 holders | 2 | 1 | a backup | 10,981,972 |
| 3 holders become 5 | 1 | 1 | none | 2,405,087 |
| 5 holders become 3 | 1 | 1 | the oldest backup | 1,820,077 |
| swap | 1 | 1 | leader replaced; the oldest backup † | 615,806 ‡ |
| swap | 1 | 1 | staying holder replaced; the oldest backup † | 3,856,065 ‡ |
| swap | 1 | 1 | leaving holder replaced; the oldest backup † | 4,446,479 ‡ |
| swap | 1 | 1 | spare replaced; leader from the oldest backup † | 8,961,280 ‡ |
| swap | 1 | 1 | spare replaced; spare from the oldest backup † | 11,389,596 ‡ |
| swap | 1 | 1 | staying holder replaced; leaving holder emptied; leader from the oldest backup † | 2,277,973 ‡ |
| swap | 1 | 1 | the same, with both of the first two replaced † | 14,947,132 ‡ |
| | | | **`model/run --long`: these did not finish.** Each was stopped after three to seven minutes, with no violation. The last three are bitstate searches | |
| 3 holders become 5 | 1 | 1 | a follower from the oldest backup † | 25,675,427 |
| swap | 1 | 1 | spare replaced; staying holder from the oldest backup † | 17,350,567 ‡ |
| swap | 1 | 1 | spare replaced; leaving holder from the oldest backup † | 19,320,601 ‡ |
| swap | 1 | 1 | spare replaced; leader from the oldest backup; the spare restarts at any time † | 38,719,745 ‡ |
| 5, two swapped at once | 1 | 1 | replaced; replaced, from the oldest backup; the oldest backup † | 18,787,933 ‡ |
| 4, two swaps | 2 | 2 | replaced; replaced; a backup; a restart at any time † | 24,078,182 ‡ |

`model/run` takes about 25 CPU minutes. It also takes out each rule below, and
requires SPIN to find a violation. `model/run WITHOUT_FLOOR LOSSES=1` prints one. The first three rows are ways in which lanes once
split or lost entries. The two marked *long* are part of `model/run --long`.

| `WITHOUT_` | Step | The rule |
|---|---|---|
| `LEAST_SIZE` | 13 | A lane keeps at least three voters. With two, a replaced process splits it |
| `LEAST_SIZE` and `RELEARNING` | 13, 18 | Without both, an emptied former holder and a backup revive an old configuration, with no replaced process |
| `RELEARNING` | 18 | A former holder learns the lane again. Otherwise a replaced process splits a lane that always had three voters |
| `INCARNATIONS` | 3 | A lower incarnation is ignored |
| `SAVED_INCARNATIONS` | 3 | Incarnations outlast a restart |
| `PASSING_ON` | 3 | Holders tell each other of a third node's incarnation |
| `FORGETTING` | 3 | What a lower incarnation said no longer counts |
| `FENCING_TIES` (long) | 3 | Two claims of one number silence each other |
| `NEWEST_CONFIGURATION` | 3, 7 | A candidate adopts its voters' configuration if that is newer |
| `HEARING_ENOUGH` | 4 | A starting voter hears from more than a quorum, of three holders and of five |
| `LEAVING_OUT_BLANKS` | 4 | A blank copy is not one of the four |
| `EACH_HALF` | 4 | While three holders become five, four of all the voters are not enough |
| `FLOOR` | 4, 7 | It backs no log below its floor |
| `SPENT_TERM` | 4 | It does not lead in the term that it finds |
| `STRANDING` | 5 | A blank majority stays out |
| `BLANK_COPIES` | 5 | A folder that is found to be a copy is blank |
| `LOG_CHECK` | 7 | The leader's log covers its voters' |
| `STAMP` and `LEAST_SIZE` | 7 | A new leader stamps the configuration |
| `OWN_ENTRY` | 10 | Inherited entries are committed only under a new one |
| `JOINT_QUORUM` | 10, 13 | During a change, both majorities are needed |
| `NOTICES_QUORUM`, `NOTICES_JOINT_QUORUM` | 11 | A follower needs notices from a majority, and during a change from both |
| `NOTICES_TERM`, `NOTICES_INCARNATION` | 11 | A notice counts only in its term, and only until its sender has started again |
| `NOTICES_OWN_ENTRY` | 11 | Notices commit inherited entries only under a new one |
| `LEADERS_NOTICE` | 11 | The leader is in a follower's quorum, or has sent the entries with the version of its configuration |
| `APPENDS_CONFIGURATION` | 11 | That version must be the follower's |
| `SAVED_CONFIGURATION` | 12 | A quorum has saved a configuration before it is left |
| `BARRIER` | 12 | A quorum of it has all earlier entries |
| `ONE_QUORUM` and `FENCING` | 12, 19 | Those are the same quorum. Either rule is enough against an emptied learner |
| `FULL_SEATS` | 16 | No holder is whole while a voter is gone |
| `EMPTY_SEAT` | 16 | No node is whole while it takes one that is leaving for a voter. Otherwise a removed node that returns helps to admit a backup |
| `FENCING` | 19 | A node that is no voter fences its earlier process |
| `HOME_POLL` | 20 | A replaced process is not admitted as a learner |
| `NEW_CLAIM` (long) | 19, 20 | A learner that becomes a voter before it is admitted fences its claim, and starts again |

Four more rules have a switch, but no search has yet shown that they are needed: `NOTICES_CONFIGURATION` (step 11), `CONFIRMED_SEAT` (step 1), `HEARING_SOME` (step 4, which `BackupWithGoneMarksTest` shows)
and `FORGETTING_REPLIES` (step 18).

We had thought that only the transport's refusal of removed nodes kept them harmless. With that rule alone, the search still broke, and with `EMPTY_SEAT` alone it holds.

## The poll after a restart

All disks of three holders are out of date, and look current. Each search has two restarts and three elections.

| Members | The holders | Who can tell | States |
|---|---|---|---|
| 5 | were reverted | a slow member | 881,457 |
| 5 | were reverted | the cold store | 163,841 |
| 5 | were given up, with a fourth | a notice that two have saved | 13 |

| `WITHOUT_` | The rule |
|---|---|
| `ASKING`, `STORE` | A restarted quorum asks the members, and the cold store |
| `DOUBT`, `INHERITED_DOUBT` | Its frontier stands still until all have answered, also under later leaders |
| `NEW_TERM` | It does not follow a leader that has slept through it all |
| `SAVED_NOTICE` | The notice of a record outlasts a restart |
| `WITNESS` | No rule, but the assumption that whoever can tell is not away. Its violations are [the reverted machines](bugs/reverted-snapshots-give-wrong-finals.md) |

The model has no regions, and its holders do not change during a search.

## The lease

Any members may accept a loss at any of three times, and all others run on. There are two lanes. [The lease](the-lease.md) has the rules.

| Members | Faults | States |
|---|---|---|
| 6 | A restart | 1,012,635 |
| 4 | A restart, and an emptied machine whose old folder runs on | 572,513 |
| 4 | Two such machines | 1,105,038 |
| 5, 6 | One | 471,128; 4,535,771 |
| 6 | Two nodes are joining or leaving for one side, and active or removed for the other | 59,229 to 252,248 |

| `WITHOUT_` | The rule |
|---|---|
| `LEASE`, `SHORT_LEASE` | A stamp needs a lease, which is no longer than the incomplete windows |
| `STRICT_MAJORITY`, `EVERY_LANE` | Who gives a lease |
| `HALF`, `ONE_LANE`, `LEAVING_OUT_EMPTIED` | Who keeps the identity |
| `FREEZE`, `SAVED_FREEZE`, `FENCE_AFTER_FREEZE` | A frozen node promises nothing, also after a restart, and the fence is later |
| `ADMISSION`, `FRESH_PROOF`, `SAVED_MARK` | An emptied node promises only after a proof from after its start, also after a restart |
| `COUNTING_AGAINST` | A node that is joining or leaving counts against both sides |
| `EITHER_HALF_OF_A_CHANGE` | No rule, but the assumption that no side misses both halves of a change |

## The record of a loss

| Ballots | Faults | States |
|---|---|---|
| 1 | two restarts; a named disk comes back and commits an entry | 104,083 |
| 2 | the same disk comes back (one entry) | 161,955 |
| 2 | a restart; either command may name a node that runs | 2,939,654 |
| 2 | a survivor's disk is lost too | 2,529,906 |
| 3 | a restart and a lost disk (two survivors, one entry) | 2,700,878 |
| 1 | a restart; a disk comes back; a cold store, whose uploads end at any time | 2,701,839 |

`model/run` also takes out each of these rules, and requires a violation. `model/run LOSS WITHOUT_TOKEN BALLOTS=1 RESTARTS=1` prints one.

| `WITHOUT_` | The rule |
|---|---|
| `FREEZE`, `SAVED_FREEZE` | A node that has reported commits nothing more, even after a restart |
| `SALVAGE` | What owners have goes into a lane |
| `TOKEN` | A node that has restarted refuses to give what it reported before |
| `LABEL`, `TWO_HORIZONS` | The unknown stretch is incomplete, and so are two horizons after it |
| `EPOCH` | Messages from before the record are dropped |
| `ALL_SAVING` | No node acts before all have saved the record |
| `ADOPTION`, `HIGHEST_VOTE`, `BALLOT_ORDER` | A later ballot adopts the saved record of the highest ballot, and shuts out lower ones |
| `COLD_ENTRIES`, `COLD_WINDOWS` | The store counts as a disk |
| `BEGINNING_BEHIND_STORE`, `SUPERSEDING` | Owners compute exactly the windows that the record has not found in the store |
