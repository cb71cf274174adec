# A simulated producer sent a request of 475 MB

**How it showed.** In seed 4101075 at bac896f7, two owners were not ready 30 s after the last fault.

**Cause.** We first blamed the flood, and that `ENTRY_BYTES` is not scaled. Scaling it made the seed pass, but only since the run was then another.
A log of each feed's messages showed one entry of 153 KB, 11 s before the flood: a producer's rare burst. Where work is charged, each of its bytes stood for 3,097.
To cut it held a loop for 1 to 2 s, and to compute it cost 5 s or more, after each restart and for each hedged feed. No real node takes such a request.

**Fix.** In such runs a burst has the same events, in requests of 24. The seed is the same up to the burst, and passes.
