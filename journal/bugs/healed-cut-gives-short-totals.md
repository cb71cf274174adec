# Reads gave zeros as a cut healed

**Found by.** A second reading of [the fix for the larger side of a cut](larger-side-of-a-cut-gives-zeros.md).

**How it showed.** A home and one more holder saved payments in a cut of five nodes. The other three refused reads, as they should. For about half a second after the cut had healed, they answered 200 with none of those payments: 0 of 16 in totals and fresh reads alike.
The same happened when only the holder returned. It showed at three of four ends of cuts on real processes, and in all three simulated ones.

**Cause.** The refusal ended when gossip brought news of the silent nodes. Their events come later, by the feeds.

**Fix.** `LaneSilence` notes in each round of gossip whether a lane is out of reach. After that it refuses until the answer's frontier, with `grace` added, is within 2 s of the last such round.
A hold keeps the frontier back though all events have come, so this wait ends after 10 s.

**Cost.** Reads are refused until the owner has caught up. Under a hold, an owner that was cut off or paused refuses for those 10 s, and other owners answer if they were not.

**What is left.** An owner that needs over 10 s to catch up gives short results again, with an old `complete_before`. To tell that from a hold, feeds would have to say how recent their entries are.

**Test.** `StaleTotalsTest.itGoesOnRefusingUntilWhatWasSavedInTheCutHasArrived`. The case on real processes then gave no short answer in two runs, of about 1,000 answers each.
