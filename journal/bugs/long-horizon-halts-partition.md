# A partition halted when two horizons needed over 2,097,152 pages

**How it showed.** It was found by reading, and run on a partition's pages alone. The owner failed with "Two horizons of one partition need over 2097152 pages". The other owners have the same events, and a replay comes to the same point.
Each window with an event takes a page, and a page has at most 1,024 events. So it took `window=10ms` with `horizon=3h`, or 12,000 events a second in one partition with `horizon=1d`.

**Found by.** The independent review of b356b388, in its list of suspects, from reading.

**Cause.** A copy was named by a locator of 32 bits, of which 21 told the live pages apart. Behind that limit, four more things grew with the horizon, whatever `memory_mb` said:
about 400 bytes for each page and its window; the ids that waited on the heap until they were a 64th of those on the disk; a checksum for each 128 spilled ids, and a whole table while it was merged;
and the windows that one chunk of a snapshot opened on its receiver.

**Fix.**

- A locator has 64 bits, and is never used twice.
- The list of windows and pages counts against the budget. When memory is short, or the list takes 16 MB, stored windows leave it, and queries read their pages from the archive. Their slots go to the scratch file
  (`SpilledSlots`), where a resend, a look-up or a snapshot finds them, under a checksum that stays on the heap. A start does the same.
- Spilled ids are a few sorted runs for each table, and those of like size are merged, a piece at a time. Blocks grow when their checksums would outgrow the budget.
- A chunk of a snapshot has at most 2,048 windows.

**Tests.** `PagePoolTest` (13 hours of such windows), `LongHorizonTest`, `IdTableTest.theHeapDoesNotGrowWithTheIdsOnTheDisk` and `SnapshotChunksTest.aChunkOpensOnlySoManyWindowsHoweverFewBytesTheyHave`.
Once, a whole owner on the simulated host took 2.4 million windows of 10 ms with `horizon=4h`, and held under 18 MB with a budget of 16. It counted none of 4,800 resends, before or after a restart.
Billions of events were not run: the test of ids puts a million into one of the 512 tables, under locators of 40 bits.

**Cost.** An id's slot takes 12 bytes and not 8, so ids spill a third sooner. In `OwnerBenchmark` at 200,000 events a second they took 273 MB and not 180, and taking an event cost 10 to 19% more (two runs of each, on a busy machine).
A resend of an event whose slot has spilled costs one more read on the partition's loop. With far more ids than memory, each new event reads a block of each run, and producers are slowed to that pace.
An owner that has shortened its list answers for the pairs of its very first windows only once the windows before them have been copied to it. No format changed.

**What is left.** Windows that are still open don't leave the heap, so [their number is limited](many-open-windows-exhaust-heap.md).

**The test, since the owner on columns.** Slots now leave the heap with the table of ids, so their number rises until the budget is reached: to 887 in `LongHorizonTest`, whose limit went from 300 to 750.
That limit sees only one moment. The test also counted the 316 objects of the process that it had killed, and so failed with 929 where the new process had 613.
It now leaves those out, and requires at every step that all windows and slots are charged, and that the charge fits the budget.
