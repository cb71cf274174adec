# After a copy of its folder on the same XFS, a full node again kept restarted nodes out

**Open.** It has no test yet.

**Found by.** An independent tester, on real processes, who attacked [the fix for a full XFS](full-xfs-disk-blocks-a-restart.md).

**How it showed.** A folder was copied with `cp -a` while there was room. Later another program filled the disk, and a second node restarted. Finals stood still until space was freed. Nothing was lost.

**Cause.** `cp` lets a copy share the blocks of its original. `lanes/markers` was written only once, so its blocks stayed shared, and an overwrite needed a new one.

**What was tried.** In b2f23ad3, a node wrote that file over itself at each start, and every 10 s. That mended this case, but was undone.
From that commit on, `ImpairedFinalsTest` moved lanes while all nodes were starved, and `SlowStartTest` gave back five seats in a second, where four are allowed. Why was not traced.

**Not tried yet.** Writing it only at a start, and as the disk begins to fill.
