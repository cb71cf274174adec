# Noisy hosts under regions of three

## The problem

[On 18 real nodes](where-the-time-goes.md) totals took 281 ms at the median and 889 at p99. Hosts took 1 to 5 of a node's 8 cores, and more as it did more. The logs show three faults in how we [passed a slow node over](slow-nodes-in-small-regions.md).

1. **Its partitions went to its neighbours,** who then got slow too, although two other hubs gave those finals. An impaired owner goes on computing, so that move only ever added work. In one run the three sluggish nodes were the second of each hub.
2. **Verdicts flipped.** A gravely slow node of a small region took all of its work back as soon as it looked well, and was sluggish again 1.6 s later, four times in one run.
3. **singapore-1 kept its lane,** and was the last lane in 70% of windows. We first thought that it had never been judged. It had, before the load began. But a spared node kept its lane until its usual wait was 100 ms, and so it synced windows 60 to 65 ms after their end while it was spared.
   Then it returned, since a neighbour with its partitions waited over twice the 15 ms that it had itself waited *when idle*. That also barred any new verdict for ten minutes.

## The rig

`CROWDED_HOSTS` stops each node for a share of its time that is its own work, in cores, times a factor of its host. The factors differ tenfold, and drift by 40% every 3 to 25 s. Stops and the disk's delay grow with the share.
Our first factors and stops cost only 2 to 8 ms and brought no verdict, so we raised them until some windows took 400 ms. It is still milder than the real machines, and stops a whole machine where a host stops single cores.

`simulate --calm --clocks everyday --nodes 18 --gateways 18 --load 8000 --cores 4 --set horizon=5s --fault CROWDED_HOSTS --for 70 --explain 1`

These are totals in ms as median/p90/slowest, without the fault's first windows. Seeds 2, 4 and 6 were chosen from six because they had the most verdicts. Temporary switches turned each change on.

| | Seed 2 | Seed 4 | Seed 6 | Changes of holders | Refused as `overloaded` |
|---|---|---|---|---|---|
| No fault, median | 173 | 175 | 176 | 0 | 0 |
| Before | 210/285/390 | 215/311/493 | 223/387/908 | 63 | 18,560 |
| **Partitions stay,** alone | 200/254/329 | 205/270/392 | 214/273/405 | 28 | 0 |
| That, a longer wait after a second verdict, and a fairer yardstick for neighbours | The same | The same | The same | 28 | 0 |
| A spared node gives up its lane, alone | 205/280/383 | 211/392/558 | 225/293/427 | 71 | 855,840 |
| All of those | 200/249/328 | 196/250/392 | 215/305/489 | 39 | 0 |
| **All, and outside the hubs too** | 200/249/328 | 196/250/392 | 217/292/392 | 45 | 0 |

So leaving the partitions is most of the gain. Moving the lane *without* that overloads the neighbours. With it, the mean changes by -5, -8 and -2 ms, which is within what chance does here. It rests mainly on singapore-1's real 60 ms.
The longer wait and the yardstick never came into play in these runs, so they rest on the logs. The wait has a test.

The other seeds gained nothing. Seed 3 had no verdict, and seed 5 went from 195/240/354 to 191/244/354. **Seed 1 got worse,** from 242/361/481 to 255/365/578. In an earlier run of that seed all of London was slow.

`SLUGGISH` at `--load 4000 --for 60` has noise that does not follow the work, so stand-ins should do best there. Seeds 1 to 3 went from 298/358/436, 238/292/456 and 204/266/471 to 280/325/377, 233/268/318 and 202/261/303.
But the medians of the last 25 windows went from 302, 213 and 185 to 280, 220 and 194. So a lastingly slow owner among quiet neighbours may cost up to 9 ms more than it did.

## What was chosen

- In a region of under eight, a sluggish node gets no stand-in as an owner. Readers still race it against another owner. We did not make that depend on the other owners being well: if all three are slow, their partition is the likely cause. A starved node gets stand-ins as before.
- A spared node gives up its own lane too while gateways are connected and no producer has come to it directly for a minute. It stays ready. The first direct batch is refused, and brings the lane back. Such a node may be spared outside the hubs.
- A small region's node returns at once only from its first verdict. After a second it gets its own lane back, and the rest after two minutes or more.
- It returns for a neighbour's sake only if that one also waits twice as long as it does *now*. It then stays for two minutes instead of ten, unless its own wait reaches 100 ms.

## A second reading

Twelve simulated nodes met such a node with other events. Two faults came of it, and both are fixed in "Keep a spared node's lane for its holds, and bring it back for a change".

- **A hold was overrun.** With a `horizon` of five minutes, a hold that nobody had touched for a minute no longer kept the lane. As the lane moved, the frontier jumped 60 s past the hold, in one of three runs. We take it that the new leader had not yet had the notice, but did not trace that.
- **A ready node refused every change for as long as it was spared:** statements, members, settings and the keys of files. Only events and holds brought the lane back. Gateways pass such calls to a node that takes their events, so this met direct callers.

The rest held, in one run each inside and outside a hub. A direct producer was refused for 0.6 and 2.2 s, and the node was not ready for about as long. The node voted in its lane again 1.5 s after a restart, and 5 to 7 s after one or both neighbours died. No final was over 510 ms behind.
In a hub we also paused both neighbours, and killed all gateways, with the same outcome. The five tests of the change all fail without it.

On 18 real nodes, tokyo-2 was stopped for 50 ms in every 70. It was spared after 22 s, gave up its lane, and stayed ready. A statement got 503 twice, and was saved after 1.5 s. All 685 events through its gateway were saved, and the audit passed.
Stopped for 70 ms in every 78 from its start, it was `starved` instead.

## What is left

- No gain was measured on real processes.
- A direct caller that comes less than once a minute finds the lane away each time, and must try again.
- A slow relay lengthens the usual wait of those that it feeds. With three relays that is a third of their messages, so a bad node can hide behind its neighbours' figures, and a region that a slow hub feeds looks slow.
- Nothing helps a region in which two or all nodes are slow.
- `SelfCheck` has no fewer cases than before.
