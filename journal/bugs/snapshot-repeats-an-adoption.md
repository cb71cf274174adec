# A snapshot of a folder that had just been adopted passed for current, despite `mark_dir`

**Found** by reading. Move a folder to a new volume, set `mark_dir`, adopt it, take a snapshot, and start. That snapshot could be reverted to unnoticed.

**Cause.** An adopted folder was excused from having a mark, even if a later start had left another.

**Fix.** `adopt` deletes the node's marks, and the exception is gone. So any mark is from a later start.

**Test.** `FolderGuardTest.aSnapshotFromBetweenAnAdoptionAndTheFirstStartWithAMarkDirIsNoticed`.
