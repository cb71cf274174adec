# A slow copy of a snapshot ran both of its sources out of heap

**How it showed.** Six nodes with heaps of 128 MB shared four cores, and were offered 70,000 events a second, 60% of them for one key. One was killed, another paused, and a third emptied.
In both of two runs, the hot partition's two other owners ran out of heap one after the other, and finals stopped.

**Found by.** That run. We first suspected the new tables of ids. A heap dump showed a chunk's buffer of 21 MB, and 18 MB more on the stack.

**Cause.** A copy asks for four times what its source was fed since the last chunk, up to 32 MB whatever the heap. So the slower or longer paused the asker, the larger the chunk.
Growing buffers and the message take up to six times that, in no budget. When the source had died, the asker took the same request to the next.

**Fix.** No node asks for or makes a chunk larger than its reserve for links, which is 3% of its budget, or 1 MB. Nothing changes for heaps over 1.6 GB.
A copy that is too slow at its source's limit [gives way to the lanes](snapshot-never-catches-a-hot-partition.md), as it does at its own. The run then passed, and the hot partition took that way.

**Test.** `SnapshotTest.noChunkOutgrowsTheMemoryOfEitherEnd`.
