# Beside an owner that pauses, another node sometimes refuses a bearable rise

**Open.** 0.4.0 has it too.

**Found by.** The project's own test of [one-owner-refuses-a-bearable-rise](one-owner-refuses-a-bearable-rise.md), in the simulator. Its one seed began to fail at a change that has nothing to do with load, but gives each node one more timer.

**How it shows.** Twelve nodes go from 100,000 to 600,000 events a second, under half of what they bear, while one owner keeps pausing. Only that owner should refuse events.
Of the seeds 1 to 80, another node refused some in 2 with 0.4.0, and in 4 after the fixes to catching up. So few runs can't tell those rates apart.

**Cause.** Not established.

**Tried.** No fix. Taking the timer away or choosing another seed might have turned the test green, and would only have hidden this.

**Tests.** `OverloadTest.oneOwnerThatPausesInABearableRiseSlowsNoOtherNode` has its load and its assertion as before, runs all 80 seeds, and is expected to fail.
`oneOwnerThatPausesInABearableRiseDoesNotSlowTheCluster` still guards against the older bug, in which all nodes refused.
