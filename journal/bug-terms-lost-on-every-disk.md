# A skip drops acknowledged entries if the leader has lost the end of their term

Open. It takes two harmed disks at once, while a holder is not `whole`.

**How it shows.** In a test of three copies. One has entries that were committed, but has not heard so. The second has them, and its disk is lost. The third skipped them, has not copied them, and loses its journal too.
When the third then tells the first to skip ahead, the first drops the last copy. The gap stays, so readers wait for it and status names it. It has not been tried with elections above the journals.

**Cause.** Only the end of their term tells those entries from ones that were replaced. The third copy had that in its journal alone, and no running holder [can give it again](bug-old-terms-are-forgotten.md).

**What was considered.** With no record of that end, the entries can't be taken for committed. The hash at the gap's end vouches for them only if they reach that far.
A holder that refused such a skip would also refuse after each ordinary election that replaced its last entry, while the leader has a gap there. What is left is to keep the bytes beside the log for an operator, which is a new kind of stored state.

**Test.** `JournalTest.theLastCopyIsKeptThoughNoOtherDiskKnowsItsTerm`, an expected failure.
