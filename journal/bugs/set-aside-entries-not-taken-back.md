# Sound entries stayed in set-aside journals once a lane had skipped past them

**How it showed.** Five real nodes lost power 0.1 s after a lane began to swap a holder, and bits were flipped in each journal, in no entry on all that had it.
With all nodes running again, status said for good "Some finals wait for entries 515 to 634 of frankfurt-0's lane ... which no running node has". Each holder's chunks had that gap, and the entries were only in `lanes/*.damaged`.

**Found by.** [The later promise check](../promise-check.md#a-later-check), `journals_apart5` with seed 9508.

**Cause.** A start took set-aside entries back only by appending them to the log, and forgot them once the log had got past them (`SetAsideTail.isAwaited`).
But a new or emptied holder *skips* to the committed number, and copies the older entries later. Its log ends as late as any, so it can be elected before the damaged holders have mended each other's logs.
It then makes them skip too. The entries were then a gap on every holder, and gaps were filled only from chunks. It was already so at 95de744a.

**Fix.** `GapSalvage`: a holder with a gap that no node offers asks all members for its entries, by number and term, from the segments that they have set aside.
They join the chunks only if they lead to the hash at the gap's end. So a gap stays whole if one of its entries is damaged everywhere, or if damage has taken the hash at one of its ends. An accepted loss is not filled this way.
A holder also keeps its `*.torn` files while it has a gap. No test shows that part.

**Test.** `JournalDamageTest.soundEntriesAreTakenBackThoughTheLeaderHasSkippedThem`. It empties one of three holders, and holds up the others' mending for 2 s.
Started with the fix, the five folders of the first case got entries 515 to 634 back, and passed the audit.

**Cost.** Two more kinds of `LANE_TAIL` message. A node that is asked scans each of its set-aside files once, and keeps the headers of their entries in memory.
