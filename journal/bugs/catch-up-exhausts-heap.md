# The catch-up after a stall ran a node out of memory

**How it showed.** Six nodes with `memory_mb=16` and `-Xmx160m` took 3 million events while two holders of a lane were dead for 100 s.
When those came back, a node exited with `OutOfMemoryError`. Its heap had 85 MB of pages, nearly all of up to 75 closed windows in each partition that it was copying from a snapshot.

**Found by.** The author of the fix of preview-counts-resend-again, on real processes.

**Cause.** A catch-up brings events faster than they are counted and stored, and three things let them past the budget.

- Only the pages of windows that the frontier had not passed could spill. With nothing to spill, a shard did not wait either, and turned all that was queued into pages, at about seven times the size.
- A shard looked for room only between runs, and a snapshot's chunk is one run of up to 32 MB. Here it was 3.7 MB, since the source was catching up too.
- Each partition that was being copied could have 16 MB waiting, which is the limit for all the partitions of a feed.

**Fix.** Closed windows spill too, but for the next two to be stored. A shard looks for room after every 128 events, and goes on later where it stopped. The partitions that are copied share the 16 MB.

**Test.** In `OwnerMemoryTest`, `closedWindowsSpillWhileTheyWaitToBeCounted` and `oneLongRunLikeASnapshotsChunkIsTakenOnlyAsFastAsItSpills`.
In `SnapshotTest`, `allPartitionsThatAreCopiedShareOneLimitOnWhatWaitsToBeComputed`.

**Cost.** When memory is short and storing is more than two windows behind, pages are written twice. A node with many partitions fetches less far ahead of what it has computed.

**Afterwards.** All nodes came through the same case twice, and once with a stall of 213 s and 6 million events. The most that a full collection left was 112, 117 and 89 MB.
That is still far over so small a budget, since several allowances have floors of 4 to 16 MB. A snapshot's chunk, of up to 32 MB, is also in no budget while it waits.
