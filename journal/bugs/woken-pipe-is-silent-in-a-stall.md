# A pipe that woke in a stall lost rows

**Found by** an independent tester of the fixes, as a gap in the fix of [suspended-pipe-loses-its-prefix](suspended-pipe-loses-its-prefix.md).

**How it showed.** A pipe was suspended for about four horizons, and another run used its `--id-prefix` meanwhile. Then two of six nodes were killed, and the pipe woke. It said "Saved 3 of 3" and exited with 0, but the finals summed to 71 where both runs had sent 371. That happened in 2 of 2 runs.

**Cause.** Rows went out after 3 s without an answer about their prefix, and stamped rows at once. They had ids that the other run had used, and passed for its repeats. A first change only added a warning.

**Fix.** A row goes out only under [a lease on its prefix](../leases-on-prefixes.md). In the same story the pipe now says "Saved 1 of 3", refuses two rows as `unavailable`, and exits with 3.

**Cost.** In a stall, rows with `--id-prefix` wait 20 s and are then refused. A prefix stays taken for almost four horizons, in place of two.

**Tests,** in `PrefixClaimTest`: `noRowGoesOutWhileAWokenPipeCannotTellWhoseItsPrefixIs` and `aPipeThatStartsInAStallRefusesItsRowsUntilTheClusterAnswers`.

## A second reading

All seven earlier reproductions about prefixes hold. So did a `grace` as long as the horizon, a gateway, a file that is repeated, sent `--again` or piped, the repeat and the rest of a timed pipe, and an empty pipe. No way to lose a row was found.
Two faults were new, and are fixed: [rows from the future](future-rows-are-refused-slowly.md) and [an old row](old-row-makes-a-free-prefix-look-taken.md).
