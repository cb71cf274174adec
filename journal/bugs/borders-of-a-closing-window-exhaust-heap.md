# A window with millions of long keys in many partitions ends a small node as it closes

**Open.** No fix was tried. 0.2.0 has it too.

**How it shows.** One node with 384 MB and 96 partitions saved 1.5 million keys of 207 bytes in one window. It ran out of heap as that closed, and again after each of four restarts. With 24 partitions it lived.

**Found by.** An independent tester, on real processes, who attacked [the fix for closing windows](closing-window-exhausts-heap.md).

**Cause.** `CountFromPages.allKeys` samples up to 16,384 keys of each partition as the borders of its rounds. They are held between jobs, and charged to no account.

**Not tried yet.** Bounding the sample by a partition's share of the memory, and charging it. A single range is counted whatever its size, so with fewer borders one that does not fit must be sampled again.

**Test.** `KeyRangesTest.theBordersFitInTheMemoryForCounting` is expected to fail.
