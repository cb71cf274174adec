# A node whose folder was emptied gave receipts for a journal that no longer existed

**How it showed.** Three folders were emptied under their running nodes, one at a time. Each node said `whole` again. Events that were saved afterwards were on no disk after a kill.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** The segment is kept open, so writes and syncs went on succeeding. Nothing looked whether its name still led to it.

**Fix.** After each sync, and before that sync is reported, the writer compares the file behind the name with the one that it holds (`HeldFile`).
If only the segment is gone or replaced, a checkpoint writes it anew, and nothing is acknowledged before. If `lanes/cluster` is too, the whole folder is suspect,
and the node stops with exit code 70. The scrub looks as well, for a node that writes nothing.

**Test.** `JournalTest.aNodeStopsIfItsFolderIsEmptiedOrRestoredUnderIt` and `noSyncIsReportedOfASegmentThatHasBeenDeleted`.

**Cost.** Two `stat` calls for each batch. A node stops when its `lanes/cluster` is replaced, even by an equal copy.
