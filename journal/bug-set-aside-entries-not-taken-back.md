# Sound entries stay in set-aside journals once a lane has skipped past them

Open. No final is wrong and no byte is deleted, but finals wait for good.

**How it shows.** Five real nodes lost power 0.1 s after a lane began to swap a holder, and bits were flipped in each journal, in no entry on all that had it.
With all nodes running again, status said "Some finals wait for entries 515 to 634 of frankfurt-0's lane ... which no running node has". Each holder's chunks had that gap, and the entries were only in `lanes/*.damaged`.
Keep those files, and do not use `--accept-loss`, which would give up saved events that are still on disk.

**Cause.** A start takes set-aside entries back only by appending them to the log, and forgets them once the log has got past them (`SetAsideTail.isAwaited`). It takes for granted that the leader's node then has them.
But a new or emptied holder *skips* to the committed number, and copies the older entries later. Its log ends as late as any, so it can be elected before the damaged holders have mended each other's logs.
It then makes them skip too. The entries are now a gap on every holder, and gaps are filled only from chunks, never from a set-aside journal.

**What a fix needs.** Either a holder does not skip while it can still take entries back, or gaps are also filled from set-aside journals. Only the second helps a lane that has stalled already.

**Test.** `JournalDamageTest.soundEntriesAreTakenBackThoughTheLeaderHasSkippedThem`, an expected failure. It empties one of three holders, and holds up the others' mending for 2 s. It fails in the same way at 95de744a.
