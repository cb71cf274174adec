# A node refuses to move a hold around a restart

**Open, and not traced.** Counts were right, and the refusal allows a retry.

**Found by.** The trial of `check/run` that restarts a node under a hold, at 67,000 events a second on five crowded cores.

**How it shows.** On 1d4045019 the holding node answered one of 147 calls with 503, "can't reach its replicas, or is still catching up", which breaks promise 94. The trial held on a20b52c61. It had failed that promise once before, also on starved cores.

**Test.** None that fails every time.
