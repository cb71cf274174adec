# After a copy of its folder on the same XFS, a full node again kept restarted nodes out

**Found by.** An independent tester, on real processes, who attacked [the fix for a full XFS](full-xfs-disk-blocks-a-restart.md).

**How it showed.** A folder was copied with `cp -a` while there was room. Later another program filled the disk, and a second node restarted. Finals stood still until space was freed. Nothing was lost.

**Cause.** `cp` lets a copy share the blocks of its original. `lanes/markers` was written only once, so its blocks stayed shared, and an overwrite needed a new one.

**Fix.** A node writes that file over itself just after each start, and every 10 s, while over 32 MB are free (`Markers.renewRoom`). It does so in the job that looks at the free space.

**Other options.**

- Writing it only at a start, and as the disk begins to fill, was not built. Another program can take all the space between two looks.
- b2f23ad3 wrote it in a job of its own. That was undone, since `ImpairedFinalsTest` then moved lanes while all nodes were starved, and `SlowStartTest` gave back five seats in a second, where four are allowed.

**Why those stories failed.** Each simulated job draws its delays from its disk's random numbers, so one more job changes every later delay, much as another seed does. And both stories fail in just those ways on other seeds, with no renewal at all:

| Story, without this fix | Seeds tried | Failed |
|---|---|---|
| `troubleThatAllNodesShareMovesNoLane`, with `ALL_STARVED` | 1 to 7 | 4 and 6, with 4 and 6 changes of holders |
| `aRegionTakesItsLanesBackAFewAtATimeAndNoneOfItsNodesStandsInForTheOthers` | 2 to 6 | 6, with five seats |

This fix adds no job, and both pass unchanged. What they show on those other seeds is not mended, and was not traced. It costs time, and no answer.

**Tests.** In `DiskTroubleTest`, `alsoIfACopyOfTheFolderHasSharedItsBlocks` and `markersHaveRoomThoughTheCopyWasMadeWhenTheDiskAlreadyCountedAsFull`, for which the simulated disk has learnt to share blocks. `MarkersTest` cuts the power in a renewal.
On three real processes, one of them on XFS, no final came in the 25 s after the first restart. With the fix, `xfs_bmap` no longer showed the file as shared 12 s after the copy, and finals went on after each of three restarts.

**Cost.** A write of 32 KB and a sync every 10 s, on the worker that makes and deletes the journal's files.

**What is left.** A copy that is made less than 10 s before the last 32 MB are taken, or after that.
