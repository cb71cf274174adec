# A node did not start where Linux would not promise its whole heap

**Found by.** An independent tester of [the heap of a fixed size](../fresh-memory.md). No release had it.

**How it showed.** With `-Xmx200g` on a machine of 126 GB, Java 17 and 25 ended at once with "insufficient memory". 0.4.0 starts.
By the kernel's rules the default heap fails likewise under `vm.overcommit_memory=2`, which by default promises only swap and half of the memory. That setting was not tried.

**Cause.** Linux counts all of `-Xms` as promised, touched or not.

**Fix.** In those two cases the heap starts small, as in 0.4.0.

**Cost.** Such a heap grows into fresh memory, and is not touched ahead.

**Test.** `JvmFlagsTest.aHeapThatIsLargerThanTheMachineStartsSmall`.
