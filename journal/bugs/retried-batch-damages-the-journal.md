# A batch that waited for `mark_dir` was written again, and a crash then left damage

**How it showed.** The device of `mark_dir` refused a write, and the node crashed while it tried again. Its next start found the journal damaged on a sound disk, and set it aside.
No receipt had gone out for that batch. But its lanes must then hear every other holder, and a cluster of one node does not start on such a journal.

**Found by.** Reading. No seed could find it, since the simulated disk did not pad an append.

**Cause.** `appendToLog` fills its last block with zeros, and a batch of over a megabyte takes several appends. Each try wrote the whole batch again, though it was synced and `lanes/synced` said so.
Between two appends, zeros lay over the start of the second.

**Fix.** A batch that is synced is not written again. The simulated disk now writes those zeros too.

**Test.** `FolderGuardTest.aBatchThatWaitsForTheOuterMarkIsNotDamagedByAnotherTry`.
