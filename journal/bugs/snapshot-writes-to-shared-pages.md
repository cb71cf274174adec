# A snapshot's job wrote to the pages that it read

**How it showed.** Each page in memory grew by 8 KB or more for each of its columns of names once a snapshot had read it, and no budget knew.
A salvage that needs the cold store runs on another worker than snapshots do. So two jobs could have used one page's array at once, and garbled its keys or ids. That was not seen to happen.

**Found by.** Reading for state that loops and workers share. The simulator has one thread.

**Cause.** `ByteColumn` kept an array for the lengths of the values that were being written. The archive's writer brought its own, and `BlockWriter` did not.

**Fix.** The column has no such array any more, so writing it changes nothing.

**Test.** `SnapshotChunksTest.aChunkAddsNothingToThePagesThatItReads`.
