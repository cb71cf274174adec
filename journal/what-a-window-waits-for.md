# What a window waits for

**The questions.** [At the peak](the-proof.md#the-full-run) hubs were 43% idle, and yet pairs took 509 ms at the median and 986 at p99. One machine of 32 cores holds neither that load nor the noise of separate hosts.

1. For a slow window, how long did its last event spend in each queue, link, sync and collection?
2. How much of that is the collector's, and does another collector or heap do better on such hosts?
3. After the changes that follow from those, how do the old and the new code compare on the same machines, at half size and then at full size?

The smallest cluster that has the peak's load on each node is half of it: 18 nodes of eight cores, 96 gateways on 12 machines of four, and 24 generators of four, at 5 million events a second.
