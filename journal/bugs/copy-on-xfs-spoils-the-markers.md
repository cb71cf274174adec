# After a copy of its folder on the same XFS, a full node again kept restarted nodes out

**Found by.** An independent tester, on real processes, who attacked [the fix for a full XFS](full-xfs-disk-blocks-a-restart.md).

**How it showed.** A folder was copied with `cp -a` while there was room. Later another program filled the disk, and a second node restarted. Finals stood still until space was freed. Nothing was lost.

**Cause.** `cp` lets a copy share the blocks of its original. `lanes/markers` was written only once, so its blocks stayed shared, and an overwrite needed a new one.

**Fix.** A node writes that file over itself at each start, and every 10 s while its disk has room.

**Test.** `DiskTroubleTest.theRoomForMarkersIsWrittenAnewWhileTheDiskHasSpace`.

**Cost.** A write of 32 KB and a sync every 10 s, for which no receipt waits.

**What is left.** A copy that is made after the disk counts as full, or under 10 s before.
