# Reads of old windows keep views from catching up

**Open.**

**Found by** an independent tester, as views that stood still after the faults had ended. It showed again in 2 runs of 2: five nodes on four cores, `memory_mb=1`, a cold store, floods and power cuts, and clients that read keys at old windows. Streams of alerts were about 70 s behind at the end. No value was wrong.

**Cause.** Counters in a patched build showed one queue of old scans in `PartialSource` growing to 2,800, of which about 13 were done in a second. Three quarters were for single keys. Shards that catch up wait in the same queue.
A scan for one key also goes on far beyond its window, for about 100 s of events in those runs. The surplus fills `PartialBacklog`, so shards that catch up drop what they were sent.

**What is left to try.** End a key's scan after the view's size, and let scans for keys take turns with the others.

**Test.** None yet.
