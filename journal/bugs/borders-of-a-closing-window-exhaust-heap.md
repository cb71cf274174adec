# A window with millions of long keys in many partitions ended a small node as it closed

**Found by.** An independent tester, on real processes, who attacked [the fix for closing windows](closing-window-exhausts-heap.md). 0.2.0 has it too.

**How it showed.** One node with 384 MB and 96 partitions saved 1.5 million keys of 207 bytes in one window. It ran out of heap as that closed, and again after each of four restarts. With 24 partitions it lived.

**Cause.** `CountFromPages.allKeys` sampled up to 16,384 keys of each partition as the borders of its rounds, which here was every key. They were held between jobs, and charged to no account.

**Fix.** The borders of all partitions share a sixteenth of `OwnerMemory.workBytes`, and are charged to `state` between jobs. A partition may always keep 32.
Fewer borders make larger ranges, and a single range used to be counted whatever its size. Now one that does not fit is halved at the median of a small sample, until it does.
The same node now lives, has the finals 8 s after the window's end, and lists all 1.5 million keys.

**Option not taken.** Dividing such a range by a whole new sample. Rounds never widen again, so each of the many small ranges would become a round and a part of its own.

**Cost.** Each halving reads that range's pile twice more. That was not timed.

**Tests.** `KeyRangesTest.theBordersFitInTheMemoryForCounting`, and `rangesThatAreTooLargeAreHalvedUntilTheyFit`.
