# A late relay, and when to leave it

**An owner or a relay now leaves a server that falls behind alone, but only once steering has failed.** One slow node can still make its own hub late. Leaving it sooner cost the cluster more than it gave.

## The problem

[At the peak](where-the-time-goes.md#the-peak-again) london-0 and singapore-0 relayed 4 and 9 s late at the median. With two hubs late, steering refused events and finals took 0.8 to 2 s.

**Our first guess was wrong:** that a relay waits for its own partitions. Its merge waits for no owner, and its credit does not depend on theirs. Both nodes were short of cores.
Their hosts took about 4 of their 8, and they owned the busiest partition, whose seven extra threads wanted the rest. Their loops ran for 0.2 to 0.5 of a core, and queued for up to 0.3 more.

The fault was that nobody left. london-0 called itself impaired 6 s after it began to fall behind. For 35 s more, London's five other owners still got nearly every window within some tens of ms of when it relayed that, up to 14 s late.
Singapore's had left singapore-0 before the peak, and were 0.3 to 2 s late for most of it. The code has three reasons, and the logs don't tell which held:

1. While intake is steered, no stream that brings events counts as late.
2. A relay that is behind its lanes says that it has a backlog, and a backlog's messages always count as punctual.
3. An owner takes that backlog for its own, and keeps the relay even if it is impaired.

A slow node is also its hub's holder of several lanes, so the first reason keeps the other relays late too.

## The rig

`Burst`, as in `OverloadTest.aSlowNodeInEachOfTwoHubsIsLeftOnceSteeringHasFailed`, with eight cores to a node. One or two owners of a hot key's partition become three to five times as slow for 20 s.
With one, the rest of its hub fell 14 to 17 s behind. **Nothing here was run on real processes.**

Cells are the median window's totals in ms, and after the semicolon the thousands of events saved a second. Each is one seed.

| Nodes; thousands offered, and for the hot key | Slow nodes | Before | Always leave | Not while owners are within 1 s | After 2 s beyond that | **Chosen** |
|---|---|---|---|---|---|---|
| 18; 700 and 700 | 1 | 445; 1,175 | 907; 928 | 569; 1,143 | 445; 1,175 | 445; 1,175 |
| 18; 1,000 | 1 | 284; 910 | 241; 911 | 262; 915 | 284; 910 | 284; 910 |
| 36; 1,500 and 1,100 | 1 | 617; 2,296 | 933; 1,944 | 814; 2,113 | 617; 2,281 | 617; 2,290 |
| 18; 3,000 | 0 | 492; 1,186 | 651; 1,162 | 651; 1,156 | 492; 1,185 | 492; 1,186 |
| 18; 700 and 4,000 | 0 | 575; 1,187 | 876; 1,120 | 824; 1,143 | 857; 1,143 | 571; 1,178 |
| 18; 1,000 | 2 | 1,930; 475 | 458; 732 | 460; 713 | 691; 468 | 691; 468 |
| 18; 700 and 700 | 2 | 2,568; 756 | 413; 797 | 428; 821 | 428; 719 | 558; 709 |
| 36; 1,500 and 1,100 | 2 | 2,566; 1,645 | 532; 1,649 | 529; 1,588 | 537; 1,632 | 909; 1,553 |
| 36; 2,000 | 2 | 906; 1,418 | 420; 1,471 | 417; 1,469 | 906; 1,465 | 813; 1,455 |

Four further seeds, with two slow nodes of 18, went from 2,557, 1,025, 1,909 and 2,490 ms to 670, 733, 645 and 302. What they saved changed by -9%, 0, +2% and +22%.
The slowest windows still take 2.7 to 4 s, since leaving takes 7 to 12 s.

## Options

| Option | Verdict |
|---|---|
| Always leave a server that has lost 1 s, and is three times as late as the others (the commit "Try leaving any server that falls behind alone, also while steering copes") | The slow node's hub is back within seconds. But while the two other hubs give the finals, that gains subscribers nothing, and far holders that stand in take capacity from those hubs. Up to a fifth less was saved |
| The same at 250 or 500 ms, or against the best stream and not the median | On two cores, failovers bred more failovers. At worst 40% less was saved |
| That for relays only, and not for holders | The hub stayed late in most runs |
| Rank the slow server last for 10 s, and so ask only one other | No better |
| Only remove the third reason | No window changed in four runs. The simulated node is seldom judged impaired in time |
| A lower priority for partitions' threads | Not built. A partition's loop would wait for such threads, and the host took more than they did |
| **Leave only after most owners of a partition have been 1 s late for 2 s** | Chosen |

The chosen rule counts only the wait in transit, and a relay's wait for lanes that have a backlog for it. With a holder's own wait counted too, relays left holders behind narrow far links, where every holder is as late, and `OverloadTest` failed.

## What is left

- One slow node leaves its hub late for as long as intake is steered, and an owner then keeps even an impaired relay. The cluster has two hubs' finals meanwhile.
- The slow server's stream stays open until it is impaired, so its events come twice.
- On two cores near capacity, the hub fell behind again once the slow node was impaired and its neighbours got all of its work.

## A second reading

**Nothing found.** The verdict only opens further streams, and closes worse ones. Each stream is still taken only in an unbroken sequence, and must join on without a gap.
To try that, a scratch build called each stream fallen behind at random, for a quarter of the time, in turns of 1.7 s. Twelve simulated seeds kept every promise.
So did twelve real nodes with TLS, at 2,000 events a second for 75 s, through a pause, slow links, a kill and a cut: nothing was wrong, lost or doubled, and the audit passed.

**Only read:** a verdict is lifted only by a message with events. So a stream that falls idle while it is behind keeps its stand-in until the next event. **Not tried:** the rule itself on real processes, which needs an overload.
