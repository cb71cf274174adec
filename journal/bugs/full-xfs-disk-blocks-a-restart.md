# On XFS, a disk that another program has filled still keeps a restarted node out

**Open.** Nothing is lost.

**How it shows.** One of three nodes has its folder on XFS, and another program fills that. A second node restarts. No final or receipt comes until space is freed. On ext4 the same story holds.

**Found by.** An independent tester of the lanes, on real processes, who attacked [the earlier fix](disk-filled-by-another-program-blocks-a-restart.md).

**Cause.** That fix saves an incarnation as the name of an empty file. XFS reserves blocks for each new file, so it can't make one.

**Not tried yet.** Renaming or overwriting a file that was made while there was room.

**Test.** `DiskTroubleTest.alsoIfThatDiskCannotEvenMakeAnEmptyFile` is expected to fail.
