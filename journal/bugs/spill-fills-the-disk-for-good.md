# After a stall, spill files kept the room that the archives needed

**Found by.** An independent tester of the system's limits.

**How it showed.** Three nodes with disks of 1,200 MB took events behind a hold for 52 s, which left 400 MB spilled and about as much free. After the hold, 59 MB were free, and every event was refused as `disk-full` until the nodes were restarted.

**Cause.** A partition spilled into one file, which could be cut only at its end. The newest windows lay there, so nothing was freed until all were stored, and the backlog needed its room twice.
The archive stopped at the disk's reserve, and its windows then kept their spill for good.

**Fix.**

1. Pages go to small files (`PageSegments`), each deleted with its last piece. All partitions' current files together take about 16 MB.
2. A window with spilled pages may use half of the reserve of 64 MB, since it gives that room back. When the disk refuses a window, those that are stored give up their spill at once.
3. With under 4 GB free, spilled pages are encoded again as they are stored (`KeyPlaces`).

**What we missed at first.** With only the first two, all spill went, and events were still refused: 291 MB were free, and intake resumes at 320. Spilled pages spell their keys out, and were copied as they were.
So history took 894 MB. With the third it takes 803, and the reproduction found the cluster well at its first look after the hold.

**Cost.** Each read of a spilled page opens a file, and each new file syncs its folder. On a larger disk a stall's windows still take more room than others, because [copying is quicker](../counting-in-a-stall.md).
A disk that can't hold the history itself stays full, and finals then stop once those that wait have filled their share of memory.

**Tests.** `ScratchFileTest`, `StallTest.theBacklogIsStoredThoughItHasLeftTheDiskOnlyItsReserve` and `StallTest.onASmallDiskTheBacklogTakesNoMoreRoomThanTimelyWindows`.

**A second reading.** Backlogs that were stored with under and over 4 GB free were read and audited without a difference. So was one on disks that were filled in mid-stall, and one whose segments were deleted or damaged. [The runs](../counting-in-a-stall.md#a-second-reading).
