# A `within` or `max_uncertainty` of thousands of windows kept them on the heap

**How it showed.** With `window=10ms within=100s` and events in each window, an owner on the simulated host held several times its budget.
A real node with those settings, 8 partitions, `memory_mb=32` and 192 MB of heap ran out of memory.

**Found by.** Reading the fix of [many-open-windows-exhaust-heap](many-open-windows-exhaust-heap.md), and then a test.

**Cause.** A window's pairs are counted from all events up to `within` after its last authorization, which may end half of `max_uncertainty` after the window. Those events must have been checked for repeats,
so they were never postponed, and each of their windows took about 2.5 KB. The settings allow 15,000 such windows. Wide stamps opened more, and up to 30,000 stored ones stayed listed for the pairs of open ones.

**Fix.** A window that the frontier has passed no longer changes, so it need not be on the heap while it waits for its pairs. No setting is refused.

- At the limit on open windows, the oldest such windows are *parked*: their pages go to the spill files, their slots spill as those of stored windows do, and their totals are dropped.
  Each is opened again when its turn comes, and counted from its pages, like a window that a wide stamp has skipped.
- Events that the oldest window needs are postponed too, and are taken in by time as parking makes room.
- At the limit, a wide stamp does not open the window of its midpoint. Only how long that window must wait is kept.
- Stored windows leave the list even if open ones need them, when those are more than the limit. Jobs then read their slots from the disk.

**Tests.** `OwnerMemoryTest.theWindowsOfALongWithinStayWithinTheBudget`, `aLongWithinIsFinalizedWithinTheBudget` and `theWindowsInWhichWideStampsAreFiledStayWithinTheBudget` fail without the fix.
`PostponedEventsTest.parkedWindowsHaveTheContractsFinals` holds parking to the oracle, with repeats and crashes. The real node now stays up with 240,000 events in 10,000 windows,
and the finals of the first 318 windows, which were checked for one key each, were right. Once, the simulator ran 500 seeds with a limit of one to five windows, and found no violation.

**Cost.** Only beyond the limit on open windows, even if the heap would have had room: raise `memory_mb`. No format changed.

- Each window's count reads every page within its reach from the disk. That real node, on three busy cores, finished 3 windows a second, where 100 a second begin. It can't keep up with such a load, but it no longer dies of it.
- A parked window has no provisional results, and its totals are final only together with its pairs. So are those of the windows after it. A read of it waits or gives 503, [unless its totals were final before](parking-takes-finals-back.md).
- The pages of parked windows stay in `spill/` for two horizons, beside their copies in the archive. While the disk is full, nothing is parked, and finals wait.
- The heap keeps under 100 bytes for each parked window, so up to about 1 MB in a partition. A job that counts a window lists the pages in its reach, at about 250 bytes each, as it always did.
