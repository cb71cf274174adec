# A flood of fresh reads makes alerts many seconds late

**Open.** Nothing is lost or wrong. It is what is left of [fresh-reads-collapse](fresh-reads-collapse.md).

**Found by.** The author of [the bounds on fresh reads](../fresh-reads-past-capacity.md#five-views-on-crowded-cores), and again by an independent tester of overload.

**How it shows.** Run `scored.json` at 20,000 events a second with `scored_share` 1, on six nodes in one process that shares four cores with the generator. Alerts took 9 s at the median and 18 s at p99 for the author, while totals took 0.3 and 0.7 s.
For the tester they took 14 and 19 s, and no read was answered. There totals took 2 and 9 s, so the cores were short for everything.

**Cause,** from the code. Fresh reads are urgent work in the views' `ReadShare`, so a flood keeps that share a second in debt. The jobs of a view that is behind are not urgent, and each sleeps until the debt is paid. So it does one job a second on each of two workers, for all of its shards.
Reads of the other views go on meanwhile, although each call then fails.

**What was tried.** [A share of their own for fresh reads](../views-under-reads.md#a-share-of-their-own-for-fresh-reads-which-lost) made receipts far worse, before reads were bounded. It has not been tried since.

**Test.** `ReadShareTest.aViewThatIsBehindCatchesUpBesideAFloodOfFreshReads` is expected to fail. It shows only that cause, since the simulator has no shares of the cores.
