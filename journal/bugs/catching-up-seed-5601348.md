# A wiped node stays catching up

**Found by.** The simulator, at 2d63f225: `./tidemark simulate --seeds 5601348 --verbose`.

**How it showed.** Node 3 returns with a wiped disk at 19 s, and 30 s later is still "catching up on the results of its keys".

**Cause.** The node is slow, and not stuck. It has 105 KB of memory and very costly events, and has caught up after 33.4 s.

**Fix and test.** None. It is open, since a catch-up should cost less, and the limit stays.
The seed passes at 5c526164. That shows nothing, since every change to the engine gives a seed another story.
