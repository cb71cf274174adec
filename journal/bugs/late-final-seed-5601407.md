# A final takes 2.03 s beside a hung disk

**Found by.** The simulator, at 2d63f225: `./tidemark simulate --seeds 5601407 --verbose`.

**How it showed.** The window that ends at 4 s takes 2.03 s. Node 2's disk hangs inside jobs from 2.92 s to 6.05 s, so the final comes about when the hang ends.

**Cause.** An owner said that it was starting, and never that it had caught up. So for 4 s after a joint start each took itself for its partition's last. The hung node's wait then counted as overload everywhere, which puts failover off by 2 s.

**Fix.** An owner announces once more when it has caught up. Letting such news expire sooner would also have passed, but only shortens the time in which it is false.

**Test.** `CaughtUpNewsTest`.
