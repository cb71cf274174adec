# Exports of a running cluster had events that were never saved

**How it showed.** A node was cut off as it took a payment of 1,200, whose receipt was `unknown`. `audit --dir --records --results` exported it as saved. The cluster then gave a final 404 for it.

**Found by.** An independent tester, who checked a record of real processes against every promise.

**Cause.** `CommittedLane` read to the end of the longest log. A stopped cluster goes on from that log, but running holders may elect a leader without it.

| Option | |
|---|---|
| Stop at the highest commit point on any disk | A receipt goes out before that point is written, so saved events would be missing |
| Leave out what most folders lack | A stopped folder may be an old copy, and a restart would keep those entries |
| **Leave out what most holders lack while they run** | Chosen |

**Fix.** Entries after the highest commit point are left out if a quorum of holders lack them. A holder counts only if its folder is locked, and its log is not blank. Nothing is left out if such a quorum lacks a committed entry too.

**Test.** `UnsavedTailTest`. [One case is open](export-has-events-of-unknown-fate.md).

**Cost.** The audit takes a shared lock on a stopped folder's `lock` file for an instant. A starting node waits for that.
