# Giving work back

**Problem.** On 400 two-core machines, 71 dead nodes returned at once, as cold JVMs. They took back lanes, relays and partitions in
the same seconds, and finals were up to 4 s late (measured from outside). Nothing is urgent at that moment, since stand-ins do the work.

Reading the code showed a second cause. A stand-in is the next available node of the absent one's region. So the first node of a
region to return was made the stand-in for all the others, in every lane and as every relay. Taking turns alone would have made that worse.

## What we built

`gossip.SlowStart` lets the returning node decide, because only it can measure how late its loop is. It takes its own lane, then one other
lane at a time, then its place as a relay. Each step needs a second in which no 50 ms timer was 50 ms late. Nodes that start together
begin in turn, over at most 15 s, and lateness delays a node by at most 10 s. Lanes learn of this from a flag in their reports, and
all others from one bit for each node in gossip.

- **It only delays.** It never takes work from a node that has it. A lane with an absent holder ignores the flag, and
  nodes that are most of the cluster don't take turns. So it can't deadlock.
- **A node that is back stands in for nobody** until the starting nodes of its region have finished, or while less than a third of the
  region is in service, unless no other node is left (`Availability.hasRoomToStandIn`).
- **Owners in their slow start slow no producer** while a warm owner keeps up (`Relay.needsBackpressure`).

We did not build two alternatives. Observers could stagger the returns by themselves, but nodes that have just started know nobody's past, and so
would disagree. A node's word could also be taken as the verdict, but at the start of a whole cluster the first to be ready would then get all the work.

## Figures

All are in simulated time, with `--calm --clocks everyday --load 5000`, one seed each. The first two rows are `--nodes 96 --seeds 96 --set horizon=5s --fault REGION_KILL --for 20`.

| When the region returns | slowest totals, ms | median, ms | refused as overloaded | feed detours |
|---|---|---|---|---|
| 96 nodes, slow start switched off | 667 | 186 | 7,700 | 894 |
| 96 nodes | 274 | 206 | 0 | 384 |
| 192 nodes, an earlier build | 408 | 250 | 0 | 9,204 |

The price is in the median: the region's work stays further away for some 20 s. On 48 separate machines, with the first version, twelve nodes
returned at once and the slowest window took 556 ms. It had taken 2,290 with twenty, measured from outside.

## Leaders that are well

- That real run showed leaders stepping down after 600 ms because their *only* live follower was slow. Nobody else could be elected, so the
  lane stood for another 800 ms and then chose the same node. Such a leader now waits 3 s. A follower already can't start an election alone.
- When a region of 192 nodes was cut off, its leaders refused 159,700 events as `overloaded`, because entries queued, and started their
  throttles. Silent holders now give `unavailable`, and no throttle. Those events are still refused, and none as overloaded.
- With 0.05% of packets lost, 24 whole nodes had one needless takeover in 4.8 node-hours, in the first ten seconds of the loss. The
  five an hour in [shorter-failures.md](shorter-failures.md) came from measuring only such first seconds. We changed nothing.

## Planned restarts

Two things still added up to 139 ms at 48 nodes. A hand-over near a window's end held up that window, so those that can wait now begin only
while the frontier is at least 250 ms after one end and 400 ms before the next. And a subscriber stayed with a far owner for 4 s, though a stand-in
was ready after half a second. It now looks for one as soon as an owner fails. Our earlier guess, that it waited for the stand-in's catch-up, was wrong.

With `--calm --restart --nodes 48 --clocks everyday --seeds 0..5`, one node of each region, a restart adds at most 36 ms to totals and 36 to pairs.

We also let a stopping leader seat its stand-in first, and so hand over once instead of twice ("Move lanes in the middle of a window, seat a stand-in
before a stopping leader hands over, and let subscribers look for one at once"). At 12 nodes the totals were about the same. It spared two seeds 58 and 92 ms of pairs,
which we put down to a margin of 150 ms that is now 250. But it broke the test that a hand-over takes under 500 ms, so we removed it.

## What is left

- A SIGTERM in the last half second of a window sends subscribers to a farther owner for that window. That added 69 ms once, at 24 nodes,
  before stopping nodes told their stand-ins directly. The node [now goes on answering](planned-restarts.md#under-load) until it exits.
- At 12 nodes, one seed of twelve added 111 ms as the node started again. Its neighbour's frontier was late, and we did not find out why.
- A cold owner is asked by subscribers as soon as it has caught up. Only the second owner, which they always ask too, covers for it.
