# Nodes that have just started refuse events that warm ones take

**Open.** No answer is wrong, and nothing was shed.

**Found by.** [Timings of the cache for starts](../a-cache-for-starts.md#do-cold-nodes-refuse-more-than-040s-did), where six new nodes on seven cores refused about twice as many copies as 0.4.0's.

**The suspect is cleared, as far as the simulator can.** It was "Excuse an owner's backlog only for the ground that it gains". That is stricter only after a stall of over 6 s, and a frontier that has never moved counts as no stall.
Six simulated nodes were all started anew, and offered 400,000 or 600,000 events a second at once. With the old excuse put back, they refused exactly as many on each of four seeds: about 85,000 and 810,000. Warm ones refused none.

**The difference from 0.4.0 is not shown again, nor explained.** Steering has been rewritten since those timings. One round of `bench/probes/cold-starts`, with its data in memory, refused 49,000 under 0.4.0, 417,000 with the old excuse, and none without. So runs differ by more than builds do.

**What is left.** Code that is not yet compiled is several times slower, and steering rightly refuses what it can't do in time. Only less work in a process's first seconds would help.

**Test.** `BacklogUnderLoadTest.nodesThatHaveJustStartedTakeWhatWarmOnesDo`, expected to fail.
