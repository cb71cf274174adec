# The simulation blamed a former holder for a file that it had set aside

**Found by.** The simulation: seed 9045, on a draft of [cheaper keys](../one-visit-for-an-id.md). Other commits give it another trace.

**How it showed.** `RECOVERY`: node 3 "still has chunks of lane 2", which it no longer held.

**Cause.** The check was wrong. `keep` had been 1 s and was then 90 days. The node had one entry from before what the cluster had removed, and set it aside. It later deleted the rest of the lane.
The contract says that such a file stays until `keep` passes it, but the check counted every file.

**Fix.** A closed file may stay only if it lies wholly before the series' start on that node, and the present `keep` has not passed it by true time. Any other file fails as before.

**Tests.** `ReleasedSeriesTest` has both edges. The seed passes on that draft with this change alone.
