# An export from data folders may have an event that is never saved

**Open.** `FILE.coverage` marks that time as lacking. `--url` and `--cold` read only committed entries.

**How it showed.** A node was cut off as it took a payment of 1,200, whose receipt was `unknown`. `audit --dir --records --results` exported it as saved. The cluster then gave a final 404 for it.

**Found by.** An independent tester, who checked a record of real processes against every promise.

**Cause.** `CommittedLane` read to the end of the longest log. A stopped cluster goes on from that log, but running holders may elect a leader without it.

| Option | |
|---|---|
| Stop at the highest commit point on any disk | A receipt goes out before that point is written, so saved events would be missing |
| Leave out what most folders lack | A stopped folder may be an old copy, and a restart would keep those entries |
| Leave out what most holders lack while they run | Built, and undone: [it dropped a confirmed event](export-drops-a-confirmed-event.md) |
| Leave out only what a quorum has replaced in a later term | Not tried |

If a holder's folder is absent, no rule can tell such an event from a saved one: the other folders are the same in both cases.

**Test.** `UnsavedTailTest.itIsLeftOutIfTheRunningHoldersLackIt`, which is expected to fail.
