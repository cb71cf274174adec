# Very many open windows run an owner out of memory

Open.

**How it shows.** One node had `window=10ms`, `grace=7h`, `memory_mb=64` and 512 MB of heap, and was sent one event for each window. It ran out of memory at about 200,000 windows, and again after a new start.
A hold does the same as `grace`.

**Cause.** Each open window with an event has its totals, a small page that is being filled, and its place in the list of windows: about 2.5 KB in each partition. None of that can spill before the window is final.
Nor can the owner leave those events in the lane, since the frontier that closes the first window comes after them.

**What was tried.** Nothing was built. Spilling the small pages and the totals would leave about 400 bytes for each window, which only moves the limit.
The slots of stored windows [can spill](bug-long-horizon-halts-partition.md) because they never change. Those of open windows do, and in any order of time, so they need an index on the disk that can be changed.

**Test.** `OwnerMemoryTest.manyOpenWindowsStayWithinTheBudget`, an expected failure.
