# Very many open windows ran an owner out of memory

**How it showed.** One node had `window=10ms`, `grace=7h`, `memory_mb=64` and 512 MB of heap, and was sent one event for each window. It ran out of memory at about 200,000 windows, and again after a new start.
A hold did the same as `grace`, and so did stamps that are thousands of windows wide, in many partitions.

**Found by.** Not recorded. It is among [the suspects](../suspects/owners.md).

**Cause.** Each open window with an event has its totals, a small page that is being filled, and its place in the list of windows: about 2.5 KB in each partition. None of that can spill before the window is final.
Nor can the owner leave those events in the lane, since the frontier that closes the first window comes after them.

**Fix.** A partition has a limit on the windows that are not stored yet, from its share of `memory_mb`. Below it nothing has changed.

- Beyond it, events that the oldest window does not need wait as bytes in the scratch file (`PostponedEvents`), in buckets of time that are the longer the further ahead they lie. They are taken in when there is room
  or the finals come near. To the rest of the owner they have not come yet: its frontier stays before them, and no answer takes them for absent.
- A stamp that is too wide opens only the windows of its start and its midpoint. The others are opened one after another as their turn comes, and counted from the pages.
- A page that was opened far ahead no longer keeps the slots of all later pages from spilling.
- A digest covers at most 2,048 windows, since the node that compares it must have them all open.

**Tests.** `OwnerMemoryTest.manyOpenWindowsStayWithinTheBudget` and `theWindowsThatOneStampTouchesStayWithinTheBudget`, `PostponedEventsTest`, and `PagePoolTest.aPageThatWasOpenedFarAheadKeepsNoOtherSlotOnTheHeap`.
Once, the simulator ran 500 seeds with a limit of one window (`SizeLimit.OPEN_WINDOWS`), and found no violation. It does not draw that limit by itself.

**Ten times the input.** A node with the same heap and one partition took one event for each of 2,000,000 windows, in random order, and 20,000 of them twice. It stayed up, also after a kill.
Started again with `grace=0`, it gave all 2,000,000 finals, each of them right, at about 8,000 a second, with under 100 MB in use.
A first try ran out of memory there. It counted a window only until it was final, and with the limit also on those that wait for the disk, it no longer did.

**Cost.** Only beyond the limit, which is about 26,000 windows with 1 GB for 8 partitions, and never under 128. Provisional results of the postponed events come only when the frontier is near.
Until then reads of their windows, and look-ups that find nothing, wait or give 503, even if the heap would have had room: raise `memory_mb`. Such an owner gives no snapshot, so a new owner may have to replay the lanes.
A postponed event is written a few times, and finals wait while a long bucket is split, or while the disk is full. Windows that a wide stamp skipped have final totals only together with their pairs. No format changed.

**Two faults of the fix,** found by reading, and each seen in its test in `PostponedEventsTest` before it was mended. Neither gave a wrong answer.

- Postponed events were taken in only while under half of the limit was open. So after one burst, a partition that usually needs between half and all of it postponed its newest events for good:
  no provisional results, and no snapshots. Now they are taken in up to the limit (`nothingStaysPostponedOnceAllWindowsFitAgain`).
- While a full disk took no postponed events, the shard took no more events, and every query waited behind those, even one for an old final. Now queries go ahead,
  except look-ups that could be about a waiting event (`finalsAreStillReadWhileAFullDiskTakesNoPostponedEvents`).

**What was left.** The windows that the oldest one needs for its pairs were not held to the limit, until [a later fix](long-reach-exhausts-heap.md).
