# Slow nodes in small regions, and slow links

## The problem

With few large nodes, a hub has three. A final waits for each of them, and on noisy machines totals took 208 to 373 ms where quiet ones took 179.
[A sluggish node](sluggish-nodes.md) was spared only in a region of eight or more. And [a slow link](bugs/slow-nodes-are-not-replaced.md) was never a reason, since its node's disk and loop are well.

## A region of three

It now spares one node, by the same rule: both neighbours must wait 2.5 times less, for long enough. So two slow nodes, or all, move nothing.
But each neighbour then has half as much work again. So the node returns at once if a neighbour fails, or waits twice as long as it did itself, and it then stays for ten minutes.
A starved node of such a region still takes all of its work back as soon as it is well.

**What we got wrong.** At first a spared node often gave up its own lane 4 s later, and refused events. Its stand-ins copied their snapshots from it, and its waits rose from 30 ms to 140 and 200.
We excused those waits for 20 s, and it then called its link slow for the same reason. Both are now excused.

`simulate --calm --clocks everyday --nodes 18 --load 5000 --set horizon=5s --fault SLUGGISH --for 55` slows one machine in each region. These are totals in ms, with the first excuse but not the second, and the old catch-up.

| | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| No fault | 263 | 301 | 180 |
| No verdicts: the median, in a run of 40 windows | 585 | 323 | 242 |
| The last twelve windows, with verdicts | 263 to 314 | 307 to 564 | 178 to 249 |
| The slowest window, while snapshots were copied | 661 | 564 | 565 |

With seed 2 the first verdict came only 8 s before the end. So this mends a lasting slowness, at the price of five to ten windows that are later than they would have been.
Seeds 1 and 3 also refused 152,200 and 68,900 events as `unavailable`, which is why the second excuse was added. Even with it, one slow node of seed 1 that had not been spared called its link slow for 13 s.

## A slow link

| Measure | Verdict |
|---|---|
| The delay that the last three answers share, over the declared round trips | Built earlier, and dropped. Three far peers can't tell a node's link from a region's path, or from a wrong cluster file |
| The delay over each peer's shortest round trip | It misses a node that starts behind a slow link |
| **The least delay among all gossip peers of the last 3 s: over the shortest, or over the declared if a neighbour is among them** | Chosen |

From 150 ms it is a trouble like a slow disk, under the same guards: the node must be four times worse than nearly all others. It counts only if it is well above the node's own loop's delay, and a starved peer is no better place.
The delay can be measured without work, so the node stays out for just as long as the link is slow.

`simulate --calm --clocks everyday --nodes 18 --fault SLOW --for 20`, in which all that one node sends takes 200 ms longer. These are the median totals in ms, once the fault has lasted 10 s.

| | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| No fault | 257 | 297 | 177 |
| Before | 333 | 376 | 347 |
| After | 257 | 298 | 176 |

The price is that the node refuses events as `unavailable` while it is out: about 2,200 in each run, where it had refused 120 to 130. Clients and gateways send them to another node.
Keeping its lane would spare those, but every window waits for every lane.

## What is left

[A later change](noisy-hosts.md) leaves a sluggish node its partitions, and moves its lane behind gateways.

- Neither was run under overload on real processes. The simulator's `ALL_STARVED` moves no lane on 30 seeds, and nor does slowing all links.
- A link that adds under 150 ms to what a node sends is no reason. Nor is a slow path out of a whole region.
