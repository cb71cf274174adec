# A power cut after a move emptied the history on every holder

**Found by.** An independent tester of the operator's tools, on real processes with ext4 volumes.

**How it showed.** Three stopped nodes were copied with `cp -a`, adopted with `recover moved`, and started. All were whole, so the originals were deleted. After a power cut, all 21 closed files of the lanes had no bytes, and a final of 1,200 gave 503 for good.

**Cause.** A node took closed files for durable because the node that wrote them had synced them. `cp`, `tar` and `rsync` sync nothing. The simulator's copies were durable at once, so it could not show this.

**Fix.** `Disk.syncAll` syncs every file and folder. It runs in `recover moved`, and at the start that first finds a copy or a declared backup, in both before the new seal. So a crash on the way leaves a folder that still looks copied.
It leaves out the lock's file, since closing any descriptor of that gives the lock up. `syncfs` would need a child process, and older kernels report no error through it.

**Cost.** That one start, or the command, makes a sync for each file. It was not timed on a large history.

**Test.** `FolderGuardTest.whatAProgramHasCopiedIsDurableBeforeAnythingRestsOnIt`, for which the simulated disk can now make a copy that is not synced.

## A second reading

A copy with 20,000 further unsynced files (600 MB), a dangling link and a pipe started and became whole. That took 59 s on a busy machine, where founding the cluster had taken 15 s.
