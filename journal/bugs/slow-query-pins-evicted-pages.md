# While one query ran long, no evicted page was freed

**How it showed.** One slow page of pairs was asked for, with `memory_mb=128` and 768 MB of heap. After 2.7 million more events, the owners ran out of memory.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** Evicted pages waited to be used again until all running jobs were over. The budget counted them as gone, but that queue kept them on the heap.

**Fix.** Only one list of pages waits, and later ones go to the collector. A long read that itself holds many evicted pages is stopped, and starts again from the disk.

**Test.** `CostlyReadsTest.pagesThatAreEvictedDuringASlowReadAreFreed` and `aLongReadLetsGoOfPagesThatAreEvictedMeanwhile`.

**Cost.** While jobs run, fewer pages are used again. A long read may lose the work that it has done.

**Ten times the input.** After 50 million more events, with the same heap, every node ran on. The page of that reproduction is no longer slow, so only the tests above hold a read up for long.
