# Nodes that all started on empty folders gave final zeros

**How it showed.** Three processes gave a final of 1200 cents. All were killed, and started on empty folders, as happens when volumes are not mounted.
They gave a final 0 for the same window, and said that they were `whole`.

**Found by.** Trying ordinary recovery steps on real processes. It showed in three runs of three.

**Cause.** Nothing told a new cluster from one whose disks were all missing. A lane began once every node had said that it knew no earlier one.

**Fix.** [Only `found` makes a cluster.](../founding.md) Until then, empty nodes save nothing and answer no query.

**Test.** `EmptiedClusterTest` follows both ways out on real processes: the folders come back, or a new cluster is founded. `FoundingTest` simulates the rest.
