# A flood of fresh reads made alerts many seconds late

Nothing was lost or wrong. It was what was left of [fresh-reads-collapse](fresh-reads-collapse.md).

**Found by.** The author of [the bounds on fresh reads](../fresh-reads-past-capacity.md#five-views-on-crowded-cores), and again by an independent tester of overload.

**How it showed.** Run `scored.json` at 20,000 events a second with `scored_share` 1, on six nodes in one process that shares four cores with the generator. Alerts took 9 s at the median and 18 s at p99 for the author, while totals took 0.3 and 0.7 s.
For the tester they took 14 and 19 s, and no read was answered. There totals took 2 and 9 s, so the cores were short for everything.

**Cause.** Fresh reads were urgent work in the views' `ReadShare`, so a flood kept that share a second in debt. The jobs of a view that is behind are not urgent, and each slept until the debt was paid. So it did one job a second on each of two workers, for all of its shards.

**Fix.** Views no longer wait for what reads have used. Reads wait for their own use and three quarters of the views', so they get what views leave, and at least a quarter of the share.
[A share of their own](../views-under-reads.md#a-share-of-their-own-for-fresh-reads-which-lost) had lost, with five sixths of the cores for both. Here both together get five eighths at most, and give way to a late loop together.

That workload, timed from second 22 to 40, on four cores of a busy machine. The runs are in their order, and times are ms, as median/p99. No answer was wrong, and no event was refused.

| | Alerts | Reads answered a second, of 10,000 | Totals | Receipts |
|---|---|---|---|---|
| Before, while the machine was quieter | 973/4,167 | 6,926 | 74/211 | 24/157 |
| After, with [turns for peers' asks](flood-costs-lane.md) too | 251/511 | 3,147 | 81/516 | 23/224 |
| After | 183/394 | 3,844 | 91/280 | 24/235 |
| Before | 9,621/18,621 | 0 | 208/371 | 60/200 |

**Cost.** Where views and reads don't both fit, fewer reads are answered than while views lagged a little. Beside a view that catches up, reads may have only an eighth of the cores.

**Test.** `ReadShareTest.aViewThatIsBehindCatchesUpBesideAFloodOfFreshReads`. It shows only the cause, since the simulator has no shares of the cores.
