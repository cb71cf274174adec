# With thousands of partitions, an emptied node did not become whole

**How it showed.** Three nodes with `partitions=4096` shared four busy cores. One took 94 s to be whole after a kill, and an emptied one was not whole after 180 s. It computed windows from the lanes that both other nodes had.

**Found by.** `check/extremes.py`, which tries [each setting at both ends](../settings-at-both-ends.md).

**Cause.** Five things grew with the partitions, or with their square:

- All archives were fetched at once. A source drops requests beyond 64, so it was taken for silent, and its offers were forgotten.
- Each archive with a gap listed the lanes at each tick, by going through all archives. That was over half of the node's loop.
- A recomputation opened its feeds anew for each partition that it had finished.
- A preview added up the memory of all shards once for each shard, with each frontier. With `memory_mb=1` that was all that the node's loop did, and the node counted as away.
- Each frontier was a task for each shard, and counted in no backlog. Nothing bounded those tasks on a thread that could not keep up.

**Fix.** A node fetches 32 archives at a time, besides those that a reader waits for. Lanes are listed by a range of the map. Finished partitions are released together. A group keeps the sum of its shards' memory. A frontier without events amends the shard's last delivery, if that has not begun.

**Test.** `ManyPartitionsTest.anEmptiedNodeCopiesHundredsOfArchivesAndRecomputesNone`, and the first four in `ExtremeSettingsTest`.

**Cost.** Nothing for up to 32 archives on a node. Thousands of partitions are still slow: [the times](../settings-at-both-ends.md).
