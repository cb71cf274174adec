# Beside an owner that paused, another node sometimes refused a bearable rise

**Found by.** The project's own test of [one-owner-refuses-a-bearable-rise](one-owner-refuses-a-bearable-rise.md), in the simulator. Its one seed began to fail at a change that gave each node one more timer. 0.4.0 has the bug too.

**How it showed.** Twelve nodes go from 100,000 to 600,000 events a second, under half of what they bear, while one owner keeps pausing. Only that owner should refuse events. Of the seeds 1 to 80, another node refused some in 2 with 0.4.0, and in 4 later.

**Cause.** In a surge, one report of a wait above 200 ms started a limit, and a wait that had just risen counted nearly twice. A pause of 150 ms in a node that also relays and holds lanes is enough for that.
We did not trace a seed. But more seeds failed once surges were seen sooner, and passed with nothing but a higher threshold.

**Fix.** [A limit starts only above 300 ms](../refusing-only-the-excess.md), which is also its target.

**Cost.** A flood is limited some tens of milliseconds later.

**Test.** `OverloadTest.oneOwnerThatPausesInABearableRiseSlowsNoOtherNode` has the load and the assertion of 0.4.0, on all 80 seeds.
