# A `within` or `max_uncertainty` of thousands of windows keeps them on the heap

Open. It is what is left of [many-open-windows-exhaust-heap](bug-many-open-windows-exhaust-heap.md).

**How it shows.** With `window=10ms within=100s` and events in each window, an owner on the simulated host holds several times its budget. With many partitions on a node, that can be more than its heap.

**Cause.** A window's pairs are counted from all events up to `within` after its last authorization, which may end half of `max_uncertainty` after the window. Those events must have been checked for repeats,
so they can't be postponed, and each of their windows takes about 2.5 KB. The settings allow 15,000 such windows. Each event with a wide stamp may open two more, so the most is about 25,000, or 60 MB, for each partition.

**What was tried.** Postponing events, and not opening the windows that a stamp only touches, removed the other causes. This one needs open windows and their slots on the disk, where they can be changed. That was not built.
Nor are such settings refused: whether they fit depends on each node's heap and on the load, and founding knows neither.

**Test.** `OwnerMemoryTest.theWindowsOfALongWithinStayWithinTheBudget`, an expected failure.
