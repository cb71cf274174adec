# A failed or flipped mark hid a lost write

**How it showed.** With one of three nodes down, a node confirmed 1,200 cents while writes of its `lanes/synced` failed. Its journal was then cut short, and the second holder emptied. The final was 0. One flipped bit in the mark did the same.

**Found by.** An independent tester, on real processes.

**Cause.** `SegmentWriter` ignored a failed write of the mark, even before a receipt. A start took a bad checksum for a tear. Two more cases had the same mistake: a damaged list of the lanes' ends left a start unaware of what it had lost, and damage to the newest mark in `mark_dir` brought the one before it back.

**Fix.** A batch with events, and a process's first, waits for its mark. Each such mark is [written twice](../marks-that-fail.md). One with no sound copy makes the folder count as a lost disk.

**Test.** In `FolderGuardTest`: `aBatchWithEventsIsNotReportedAsSyncedWhileItsMarkCannotBeWritten`, `noDamagedByteOfTheMarkHidesWhatACutJournalHasLost`, `aCutJournalCountsAsALostDiskIfNoCopyOfItsMarkSaysWhatItHad` and `damageToTheOuterMarkHidesNoSnapshot`.

**Cost.** A node whose mark fails behaves as if its disk hung. A receipt waits for one more small write.
