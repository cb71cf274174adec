# A slow disk cost a megabyte of direct memory for each waiting write, for good

**How it showed.** A hundred writes that were held up took a hundred buffers. There can be one for each partition.

**Found by.** The independent review of b356b388, in its list of suspects, from reading.

**Cause.** The pools of direct and of heap buffers grew to the most that were ever in use.

**Fix.** At most 32 writes of a process go past the cache at once, and the rest through it. At most 32 heap buffers are kept. The documented unit no longer limits the threads.

**Test.** `FolderDiskTest.onlySoManyWritesThatAreHeldUpHaveADirectBuffer`.

**Cost.** More is written through the cache when the disk is slow.
