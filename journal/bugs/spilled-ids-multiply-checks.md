# Each spill of ids made an id that keeps coming cost more

**How it showed.** One id came again and again with the same stamp and other amounts, while the table of ids spilled. Each new copy was checked against two more copies for each spill so far, and read each run on the loop.
That is [one-id-many-copies-exhausts-heap](one-id-many-copies-exhausts-heap.md) by another way.

**Found by.** Reading what the deleted `IdTableTest` had promised: the owner on rows could forget a spilled id, and a run never changes.

**Cause.** A copy that was dropped already was still held against every later one, in case it was the only one to drop that.

**Fix.** If a copy in memory drops the new one, it has also dropped all that follows it by two horizons or less. Only what lies beyond is looked for, and outside a stall that is nothing.
The copies of one batch are judged in the contract's order, so the best of them serves the rest.

Marks of forgotten entries beside each run would also have kept the runs short, but they are one more thing on the heap that can't spill.

**Test.** `DeduplicatorTest.onlyTheFirstCopyAfterASpillOfIdsIsHeldAgainstThoseOnTheDisk`.

**What is left.** The first copy after each spill, and a batch that brings a better copy than all before it, still read all of the id's remembered copies.
That is open. `DeduplicatorTest.theFirstCopyAfterASpillOfIdsCostsNoMoreForEachEarlierSpill` shows it, and is expected to fail.

One more way was weighed on paper: read only the newest copy on the disk first, and the others only if that one does not drop the new copy. It would spare the reads for a plain resend.
But the list of the others must be kept meanwhile, so memory still grows with the spills. Looking them up again would also find copies that came since, and two equal copies could then drop each other.
