# A final takes 2.03 s beside a hung disk

**Found by.** The simulator, at 2d63f225: `./tidemark simulate --seeds 5601407 --verbose`.

**How it showed.** The window that ends at 4 s takes 2.03 s. Node 2's disk hangs inside jobs from 2.92 s to 6.05 s, so the final comes about when the hang ends.

**Cause.** Not found. The seed passes at 5bc94471, but the runs differ from 0.95 s on, so that neither shows nor excludes a regression.

**Fix and test.** None. It is open.
