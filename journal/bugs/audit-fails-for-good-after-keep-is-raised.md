# The audit failed for good once `keep` had been raised

**How it showed.** A cluster ran with a short `keep`, and was started with none. Every node was `whole`, but the audit said that no folder had the finals of one window.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** Nodes give up the windows that they can't compute again from what is left of the lanes, and round that bound up to whole windows, twice. The audit had a formula
of its own that did not round, and so asked for a window more.

**Fix.** There is one formula, `InfluenceBounds.recomputableFrom`. A window before it is excused if an owner says that it has removed it. If any owner has that window, it is still compared.

**Test.** `ChangedKeepTest.onlyTheFinalsThatNoNodeCanComputeAgainAreExcused`, which also checks that later windows are still missed.

**Cost.** Nothing.
