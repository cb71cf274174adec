# A skip dropped acknowledged entries if the leader had lost the end of their term

**How it showed.** In a test of three copies. One has entries that were committed, but has not heard so. The second has them, and its disk is lost. The third skipped them, has not copied them, and loses its journal too.
When the third then told the first to skip ahead, the first dropped the last copy. The gap stayed, so readers waited for it and status named it.

**Found by.** Reading, while [old-terms-are-forgotten](old-terms-are-forgotten.md) was fixed.

**Cause.** A skip took every entry for replaced that no term's end showed to be committed. But an end may also be missing because it was lost. The third copy had the ends of its gap in its journal alone.

**Fix.**

- A skip throws nothing away. What it takes out of the log is first synced to `lanes/*.unconfirmed` (`UnconfirmedEntries`), and stays until the committed entries with those numbers are at hand.
  If those entries lead to the hash at which a gap ends, they are the committed ones, and join the chunks. A holder with a gap that no node offers sends that hash to all members, so a former holder's entries come back too, whether or not it has skipped.
- A hash vouches only for entries that reach it. So a skip's terms are also saved beside the chunks, in `skip`. A start takes them only if the chunks still have that skip's hash, since an accepted loss may have come between.

The model leaves skipping out, and is unchanged.

**What is left.** If `skip` is of no use either, and the entries that follow the unconfirmed ones are on no disk, nothing anywhere tells whether those were committed or replaced. They then stay in their file and are not served.
Finals wait for that gap, as they would anyway for the rest of it, and an accepted loss covers all of it.
On three real processes, one holder was put back to just after a receipt, one skipped that entry and lost its journal and `skip`, and the third lost its disk. All answered 503 for that window.
After the accepted loss all had it as incomplete with the payment's 900, and new finals flowed.

**Tests.** `JournalTest.theLastCopyIsKeptThoughNoOtherDiskKnowsItsTerm`, which was an expected failure, and `UnconfirmedEntriesTest`. They have no elections above the journals.

**Cost.** A skip that takes entries out of the log, as that of a deposed leader may, holds up the node's journal until their file is synced. On a disk without room or inodes that lasts until there are some. Each skip also writes `skip`, for which no receipt waits.
The folder has two new kinds of file, and `LANE_TAIL` a new message, `GAP_END`. It goes to all members twice a second for each gap that no node offers.
