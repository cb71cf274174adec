# One damaged scratch file made a node count resends twice

**How it showed.** With ids beyond `memory_mb`, a sector was zeroed in one node's scratch files, and 200,000 events were sent again. That node's final sum was too high.
The same design ended nodes in two more ways: with 134 or 200 partitions they used up Linux's 65,530 mappings, and on a full btrfs a store into a mapping was a fatal fault.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** Each of a partition's 512 tables of ids spilled into a memory mapping of its own. Nothing checked what it read there, and a mapping has no way to report an error.
The simulated disk gave plain heap for it, so no seed could damage it.

**Fix.** `Disk.spill` is gone, and nothing is mapped. A job merges a table with its earlier spilled ids, and writes them sorted into one ordinary file for each partition (`IdSpill`, `ScratchFile`).
The heap keeps each block's checksum, and a Bloom filter (`SpilledIds`). A look-up that meets damage or a lasting error closes its shard at once, and the partition starts again.
A write that fails leaves the ids on the heap. The simulator now spills ids under its small budgets, so its read errors and full disks reach them, and `CORRUPT_DISK` damages each such file.
That found a flaw in the first version, in 6 of 1,600 seeds: it reported a failed read as damage to stored finals.

**Test.** `SpilledIdsTest` and `IdTableTest`. The plant `spilled-ids-unchecked` takes the checksum out, and resends then count twice.
On real processes, 28 million events in 134 partitions needed at most 832 mappings, and a node on a full btrfs went on.

**Cost.** A spilled id keeps up to 11 bits on the heap, and may be written up to 64 times. A look-up that passes the filter reads 1 KB on the partition's thread, which can block, as a page fault did before.
Damage, or three failed reads in a row, restarts the partitions of that column on that node. Speed with spilled ids was not measured against the old design.
