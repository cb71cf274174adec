# Catching up got new events refused

**Partly fixed.** No answer was wrong, and no saved event was lost.

**How it showed.** After a stall, [intake fell from 60,000 events a second to 3,400](../release-timings.md#what-was-worse-than-we-expected), though the manual had said that a stall's backlog slows no producer.
Ten seconds after a hot owner's restart, [other nodes refused events](../steering-by-the-wait.md#what-is-left) at a third of their capacity.

**Found by.** The timings of 0.2.0, and a review of the promises that had been weakened.

**Causes, and fixes.**

1. A snapshot's chunks grew whatever they did to their source. In the simulator its link had a queue of over a second, so it refused events and lost its lane. `ChunkLimit` now halves the chunks while the source has a queue.
2. A stall excused only the wait in the partitions. Owners still reported the wait in their links and loops, and so slowed all nodes. Both are now excused.
3. A short stall replaced the time that a long one had earned. The later end now holds.

| Simulated; thousands of events refused | Before | After |
|---|---|---|
| Two of six nodes return after 30 s, at 500,000 a second. By the four others, on three seeds | 480, 822, 764 | 0, 22, 18 |
| Two are paused for 40 s. Throttled by all nodes afterwards, one seed | 6,110 | 44 |
| A hot owner of twelve nodes restarts, at 430,000 a second. By the eleven others, on two seeds | 236, 272 | 48, 116 |

**Cost.** A copy from a busy source is slower, and gives way to the lanes more often. In the first row all nodes were current after 16 to 18 s, in place of 12 to 14.

**Tried, and not kept.** Halving the credit of feeds that catch up, while their messages queue, left the total about the same (208,000 against 210,000), and took 22 s in place of 14.
Giving up a limited snapshot later took up to twice as long, and in one case refused more.

**What is left.** Replays of lanes and a new process's own work do not give way to new events, so nodes with little to spare still refuse some. The promise is not restored.
On six real processes that shared four cores of a very busy machine, intake collapsed both before and after. Those runs after the change could not bear the load even before the stall, so they show nothing about it.

On 18 real processes at 1.4 million events a second, [a stall of a minute and its catch-up](../back-to-normal.md#the-stall) got 17 million copies refused at best, and the returning nodes were current after a minute.

**Tests.** `BacklogUnderLoadTest.nodesThatReturnAfterAStallCostTheOthersFewEvents`, `StallBacklogTest` and `OverloadDetectorTest.aShortStallDoesNotEndTheTimeThatALongOneHasEarned`.
`BacklogUnderLoadTest.aCatchUpRefusesNothingEvenWithLittleToSpare` shows what is left, and is expected to fail.
