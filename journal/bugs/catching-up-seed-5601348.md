# A wiped node stays catching up

**Found by.** The simulator, at 2d63f225: `./tidemark simulate --seeds 5601348 --verbose`.

**How it showed.** Node 3 returns with a wiped disk at 19 s, and 30 s later is still "catching up on the results of its keys".

**Cause.** The node is slow, and not stuck. It has 105 KB of memory and very costly events, and has caught up after 33.4 s.

**Fix and test.** None. It no longer shows, and the limit stays.
The seed passes at 5c526164. That shows nothing, since every change to the engine gives a seed another story.

**An attempt to show it again,** in the work on 0.5.0. The seed still passes. In a story, six nodes that pay for their work took a load for 30 s or more, and one was then wiped. It started again when the load had ended, as in a seed.

| Memory | Events a second | Ready after |
|---|---|---|
| 105 KB | 200,000 | 9 s |
| 105 KB | 500,000 | 13 s |
| 20 KB | 500,000 | 19 s |
| 6 KB | 500,000, for 45 s | 18 s |

No change is known to have fixed it. [Tiny memory with a cold store](reading-finals-seed-92008.md) is still too slow, and has a test.
