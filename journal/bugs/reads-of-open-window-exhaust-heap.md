# Eight reads at once of an open window ran an owner out of memory

**How it showed.** A window of 60 s was open with 600,000 keys, on 512 MB of heap. Eight readers asked for it at once, and a node exited.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** Each query copied the window's table of totals before its job was queued, and no limit counted the copies. Polls for changes with pairs did the same.

**Fix.** A read says what it will hold before it copies anything (`QueryJobs.putOffIfLong`). If that does not fit the room for short reads, it waits, holding nothing,
for its token's `LongTurn` and for a claim on the node's `ReadMemory`. The copy is now only the encoded rows that are wanted, and `WindowRecount.withPairs` adds their pairs for as many keys at a time as fit.
Pages of pairs and of events are charged in the same way.

**Test.** `CostlyReadsTest.readsOfAnOpenWindowThatWaitHoldNoCopyOfIt`.

**Cost.** Large reads wait for each other, and a reader may give up with `unavailable` meanwhile. Counting an open window's pairs looks up each event's key again.

**Ten times the input.** With 80 readers at once, and the same heap, every node ran on. Some were answered, and most got 503, since they gave no `wait`.
