# After `--accept-loss`, a resend counted on some owners only

**How it showed.** Of four nodes, one was cut off. An event was saved on a lane that it holds, and was final on another owner. The lane's two other holders lost their disks, and the loss was accepted.
The event was sent again, into a window that began 7 s after the command had ended. That window's final was 1200 on the owner that had been cut off, and 0 on the others.

**Found by.** A tester who attacked the core's promises on real processes.

**Cause.** An owner holds a new copy against all that it has. One that was fed an entry before its loss keeps those copies, and hands them on through its archive and its snapshots. The others, a recomputation and the audit have only the lanes.

**Fix.** Beyond the lost times, only a copy that is still in the lanes makes another a repeat. A shard can't tell its lost copies from surviving ones of the same times.
So if any copy of those times makes a repeat that bears on a later window (`LostCopies`), the shard closes before it calls anything final [beyond those times](replay-begins-before-whole-lane-loss-is-heard.md). Its group then starts again from the lanes alone, with no archive and no snapshot.
A shard that hears of the loss only after such a repeat does the same. A relay starts no new feed from batches that it made before a lane's loss, since they may have lost entries.

Other rules that were weighed:

- Lost copies count wherever some owner has them. That owner may be away, and the audit has only the lanes.
- No copy of the lost times makes a repeat. Surviving events of other lanes would then count twice, and those are the ones that producers send again after a stall.
- Withhold the two horizons after a loss. That gives up every new event of those windows, for what the lanes can decide.

**What remains.** The event is in the resend's window on all owners, and in the stored final of its first window if an owner had that. The latter lies in the named times, and the audit shows it as a difference.
From reading: if the new feed comes from a relay that still has the lost entry in its backlog, and has not yet heard of the loss though the owner has, the owner gets that copy again and trusts it.
A lost signal's pairs are [another bug](lost-signal-pairs-on-one-owner.md).

**Tests.** In `GoneDisksTest`: `allOwnersCountAResendWhoseFirstCopyIsLost`, also before the word, after a restart and after a refill, failed without the fix.
`noRelayBringsTheLostCopyBack` accepts the loss within seconds, but also passes without the change to relays, which is from reading.
`aResendOfAnEventThatSurvivesInTheLostTimesIsStillARepeat` guards the other side.
`LookUpsTest.aCopyThatCountsInLostWindowsIsNotTakenForAnEarlierOne` has such a resend, so it now also feeds the replay. Its assertions are unchanged.

**Cost.** None without an accepted loss, but for two comparisons for each repeat. After one, such a resend makes its owners replay two horizons of the lanes, perhaps all at once, and their finals wait meanwhile. The first copy need not really be lost for that.
As in a crash, withheld windows that only such an owner had computed, and not yet stored, then give 503. So do the two horizons after lost older history. The command names both. No format has changed.
