# A window with many long keys ran a node out of memory as it closed

**Found by.** A developer, who prepared the case of [cold-reads-exhaust-heap](cold-reads-exhaust-heap.md) on a real process.

**How it showed.** A node with 384 MB of heap and 24 partitions took 600,000 keys of 207 bytes in one window. It died when that closed, with and without a cold store.

**Cause.** A job that counts a window from its pages may take half of what is free of `work`. It was charged 48 bytes an event, as for a join, though it also makes a table of the keys.
So little seemed to be taken, and each partition's job got the whole allowance at the same time.

**Fix.** Such a job is charged 1 KB an event, up to its allowance, so later ones get less and count in more rounds. The same node now lives.

**Test.** `CostlyReadsTest.aCountFromPagesIsChargedForItsKeys`.

**Cost.** When many partitions count from pages at once, as after a stall, some may take more rounds. That was not measured.
