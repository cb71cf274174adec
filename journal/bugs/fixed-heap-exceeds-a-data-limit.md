# A node did not start under a limit on its data

**Found by.** An independent tester of [the fix for refused heaps](fixed-heap-is-refused.md). No release had it.

**How it showed.** Under `ulimit -d` of 8 GB, Java ended with "insufficient memory" in three tries of three. 0.4.0 starts.

**Cause.** That limit counts all of `-Xms`, which is now [the whole heap](../fresh-memory.md).

**Fix.** Under any such limit the heap starts small. It then grows into fresh memory, as in 0.4.0.

**Test.** `JvmFlagsTest.aHeapStartsSmallUnderALimitOnData`.
