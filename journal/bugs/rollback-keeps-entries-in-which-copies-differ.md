# After a revert and an accepted loss, a lane's holders may never become whole

**Fixed.** It was seen in simulation only.

**How it showed.** A node was removed, so its lane got a new holder. The three earlier holders were reverted with their whole machines, without `mark_dir`, and ran on without the new one. When that returned, the lane stopped, and the loss was accepted.
Finals flowed again, and the windows of the reverted payments were incomplete. But a minute later the new holder still said that its copy "lacks entry 377, and is looking for a node that has them".
If the new holder gathered the salvage, both other holders lacked it. The salvaged entries were then on one disk. By reading, no later removal ends while an active node is not whole.

**Found by.** The developer who [dated the rollback of a closed lane](rollback-under-a-hold-is-dated-too-late.md).

**Cause.** The lane is cut where its last sound term ends in a reverted copy. Another copy may end that term earlier.

| Copy | The sound term ends with | Entry 376 |
|---|---|---|
| New holder | 375 | is the first of the next term, since the leader was cut off |
| Reverted holders | 376 | is that leader's last, which they committed after the revert |

The record kept 376 entries, and each copy kept its own. The salvage follows the hash of one of them, and so can't be joined to the other.
By reading, this needs no removal. It needs a surviving copy, and a snapshot with entries that the lane later dropped.

**Attempts.** Each frozen node reported where its terms end. The plan moved the cut back to the first term that ends earlier in one copy than in another, so that all later entries are salvaged from both.

| Option | Outcome |
|---|---|
| Report only the ends that the log is sure of | Both cases still failed. The new holder had skipped ahead, and is sure of no term before its skip |
| Report all ends | Both cases passed. Not kept: an end before a skip may be only a lower bound. A holder that had merely lagged could then move the cut back by most of a term, which may be months, and all of that would be salvaged from each copy |
| Confirm such an end by reading the next entry | Not built, and the most promising. It adds reads to the report, and does not cover the cold store's copy or a node that takes no part |
| Let each copy drop what differs when it installs the record | Not built. It deletes committed entries that nothing has salvaged |

**Fix.** Every copy is searched against [the witnesses' trails](../cutting-a-rollback.md), and the lane is cut at the earliest outcome. The new holder has witnessed no entry 376 of that term, so the cut lies before it, and both entries are salvaged.

**The way out before that.** In both cases all nodes became whole once each holder that lacked entries got an empty disk, one at a time. Keep the old folders, since each has an entry that the lane lacks.
A node's incomplete results may change by it. The new holder had shown the payments, and with an empty disk it showed 0. So did the reverted owners, which had finished those windows while they ran alone.

**Test.** `RevertedRemovalTest.holdersWhoseLastSoundTermEndsDifferentlyBecomeWhole` failed in both cases.
