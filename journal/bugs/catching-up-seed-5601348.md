# A wiped node stays catching up

**Found by.** The simulator, at 2d63f225: `./tidemark simulate --seeds 5601348 --verbose`.

**How it showed.** Node 3 returns with a wiped disk at 19 s, and 30 s later is still "catching up on the results of its keys".

**Cause.** Not found. The seed passes at 5bc94471, but the runs differ from 0.72 s on, so that neither shows nor excludes a regression.

**Fix and test.** None. It is open.
