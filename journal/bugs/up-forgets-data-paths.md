# `up` threw away edited `data` paths, and started empty nodes

**How it showed.** A local cluster was stopped, its data folders were moved, and `data` in its file was changed to match. `up` wrote the old paths back, and founded the cluster again with the old `id`.
A final of two events was then a final of zeros. The moved folders were untouched. That broke P104, P26 and P41.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** `LocalPlan` always gave a node `data/NAME`, though it looked at the file's paths to decide whether the cluster was new.

**Fix.** A node that the file lists keeps its path.

**Test.** `LocalPlanTest.aFolderThatWasMovedStaysWhereTheFileSays`.

**Cost.** None.
