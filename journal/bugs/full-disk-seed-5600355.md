# A node halts for want of space as it opens its disk

**Found by.** The simulator, at 2d63f225: `./tidemark simulate --seeds 5600355 --verbose`.

**How it showed.** Node 0's disk is filled at 13.1 s, for 12.4 s. When healing begins at 17 s, the node halts with "No space left on device".

**Cause.** Not found. It fails with the same log at 5bc94471. Healing may start the node before it frees the disk: the log shows no end of that fault.

**Fix and test.** None. It is open.
