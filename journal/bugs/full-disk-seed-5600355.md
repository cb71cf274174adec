# A node halts for want of space as it opens its disk

**Found by.** The simulator, at 2d63f225: `./tidemark simulate --seeds 5600355 --verbose`.

**How it showed.** Node 0's disk is filled at 13.1 s, for 12.4 s. When healing begins at 17 s, the node halts with "No space left on device".

**Cause.** The simulator's own check. The disk had gone back to the middle of its very first start, when it had `lanes/cluster` but no journal, and was then filled. A first start needs room, but the check knew one only by the lack of `lanes/cluster`.

**Fix.** It also knows one by the lack of a journal. The seed passes with no change to the engine.
