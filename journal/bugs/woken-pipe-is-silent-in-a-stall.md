# A pipe that wakes in a stall loses rows

**Open.** The missing warning is back, but the rows are still lost.

**Found by** an independent tester of the fixes, as a gap in the fix of [suspended-pipe-loses-its-prefix](suspended-pipe-loses-its-prefix.md).

**How it showed.** A pipe was suspended for about four horizons, and another run used its `--id-prefix` meanwhile. Then two of six nodes were killed, and the pipe woke. It said "Saved 3 of 3" and exited with 0, with no warning, but the finals summed to 71 where both runs had sent 371. That happened in 2 of 2 runs. Without the kills, the pipe stops and exits with 3.

**Cause.** A woken pipe asks whether the prefix is still its own. It asks once and waits 3 s at most, so that a stall stops no pipe. Then its rows go out, with ids that the other run has used, and pass for that run's repeats. At the end, `PrefixClaim.finish` took the answer from before the suspension as good, so the warning that [files.md](../../docs/reference/files.md) promises was left out.

**What was changed.** `finish` no longer counts an answer that has lapsed, so `send` says that no node could confirm the prefix. That is no fix: the rows are still lost, and the exit code is still 0. The same holds for a pipe that starts in a stall.

**The fix left to try** is to make rows without a stamp wait until the cluster has said whose the prefix is. A stall would then stop such pipes for as long as it lasts. Rows with a stamp would grow late if they waited, so they need a decision of their own. Neither has been tried, for lack of time.

**Tests,** in `PrefixClaimTest`:

- `aPipeThatWakesInAStallSaysThatItsPrefixIsUnconfirmed` holds the warning.
- `noRowGoesOutWhileAWokenPipeCannotTellWhoseItsPrefixIs` shows the loss, and is expected to fail.
