# A snapshot's digest held all repeats of a window at once

**How it showed.** It was found by reading, and not run at a size that exhausts a heap. A digest kept a hash of each dropped copy of a window, at 11 to 32 bytes each and in no budget.

**Found by.** Not recorded. It is among [the suspects](../suspects/owners.md).

**Cause.** A copy that is kept twice must go into the digest once, and a set made sure of that.

**Fix.** With over 1,048,576 dropped copies, the window is taken in rounds, by hash, so the set has about that many at most. The digest is the same.

**Test.** `SnapshotChunksTest.aDigestIsTheSameHoweverFewRepeatsItMayHoldAtOnce` shows that rounds change nothing, and `aDigestTakesManyRepeatsInRounds` that there are rounds. No test weighs the set.

**Cost.** Such a window is read again for each million repeats.
