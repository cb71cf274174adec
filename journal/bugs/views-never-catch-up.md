# Reads of old windows kept views from catching up

**Found by** an independent tester, as views that stood still after the faults had ended. It showed again in 2 runs of 2: five nodes on four cores, `memory_mb=1`, a cold store, floods and power cuts, and clients that read keys at old windows. Streams of alerts were about 70 s behind at the end. No value was wrong.

**Cause.** Counters in a patched build showed one queue of old scans in `PartialSource` growing to 2,800, of which about 13 were done in a second. Three quarters were for single keys. Shards that catch up wait in the same queue.
A scan for one key also goes on far beyond its window, for about 100 s of events in those runs. The surplus fills `PartialBacklog`, so shards that catch up drop what they were sent.

**Fix.** A key's scan ends after the view's size, and scans for keys take turns with the others. The same run on real processes then held, in one run of one.

**Tests.** In `ViewStoriesTest`, `aReadOfAnOldWindowReadsNoEventsFromLongAfterIt` and `aBacklogOfReadsOfOldKeysDoesNotKeepAViewFromCatchingUp`.
