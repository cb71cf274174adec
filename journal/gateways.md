# Gateways

How do events arrive at 400 machines, while a window waits for only 18?

## The problem

On 400 two-core machines, totals took 570 ms at p99, and a million events cost 46 CPU s ([fleet-tail.md](fleet-tail.md)). A window waits for the slowest of all lanes, and each node pays for its own syncs and wake-ups.
Eighteen large nodes avoid both. But events arrive at 400 machines with poor clocks, and three nodes in a region can't narrow each other's. So the 400 became a tier in front.

## The design, and what else we could have done

| Choice | Instead of | Why |
|---|---|---|
| No disk, no lane, no membership | 400 lanes, with followers and owners on large machines | Every window would still wait for 400 homes |
| Gateways are clock witnesses | A TCP proxy | The nodes' stamps would be as wide as their own poor clocks |
| A gateway stamps with its node's clock | Its own, or one that it narrows itself | Its own clock's error then does no harm, and it needs no peers |
| The node stamps a late batch itself | Sending it back for a new stamp | That costs another slot, and a slow gateway could be sent back for ever |
| The same | Moving the stamp only as far as the frontier | That moves it less, but rests on the gateway's stamp, which may be late because it is wrong |
| The node cuts both edges of a stamp to its own | Refusing stamps in the future | The gateway had the batch first, so the cut is always right, and it needs no further rule |
| Rows | Columns | The node must check every byte anyway, and the gateway then reads no event |
| A refused batch goes to one more node, and an unknown one to its producer | Resending both | Two layers of retries multiply an overload |
| A link of its own, behind `GatewayLink` | The peers' `Network` | A gateway has no node's number, and must not be trusted like a node |

None of those alternatives was built in this code. The comparisons below were.

## Measurements

All are from the simulation, so the load on the machine that ran them does not matter. Clocks are `everyday`. *Pairs lost* are two batches that arrived within 10 ms, and whose stamps make no possible pair.
*Unlikely* ones have midpoints that are further apart than that.

```sh
./tidemark simulate --calm --clocks everyday --set horizon=3s --nodes 18 --gateways 400 --seeds 1..3 --fault NO_PRODUCERS --for 2
```

**In calm, with work free of charge,** for seeds 1, 2 and 3:

| | Stamps, ms | Totals, ms | Pairs, ms | Pairs lost | Unlikely, % | Stamped again |
|---|---|---|---|---|---|---|
| 400 nodes | 14.9, 13.4, 12.1 | 152, 153, 150 | 177, 179, 176 | 0 | 10.4, 10.5, 6.4 | |
| 400 gateways, 18 nodes | 14.7, 13.6, 13.6 | 152, 154, 150 | 178, 180, 176 | 0 | 8.5, 9.4, 9.2 | 0 |
| 4,000 gateways, 18 nodes, seed 1 | 13.2 | 155 | 181 | 0 | 7.9 | 0 |

The two shapes draw different clocks, so half a millisecond between their means says little.

**The first stamps were 16.0 ms wide** on seed 1. A gateway's stamp is wider than its node's by a round trip, which is 2 ms here. Nodes ask each witness about every 5 s, and a sample widens by 1 ms in each second.
Asking gateways every 600 ms won 1.3 ms back. It costs a node with 66 gateways 220 small messages a second.

**Faults of a third of 400 gateways at once,** seed 1, three windows each, where calm took 152 ms. They are `--fault GATEWAYS_KILLED` and the like.

| Fault | Slowest totals, ms | When it ends | Stamped again, % |
|---|---|---|---|
| Killed; power cut; stopped cleanly | 153; 155; 153 | 154; 153; 153 | 0.03 when they start |
| Paused; cut off | 152; 153 | 153; 153 | What they held, when they return |
| Stopped for up to 80 ms, and then running for 20, in turn | 160 | 153 | 0.7 |
| Up to 500 ms further away | 160 | 158 | 14 |
| A twelfth have clocks that jump, freeze, drift or are tight and wrong | 153 | 152 | 3.7 |

Of 4,000 gateways, a third killed, started or paused at once gave at most 156 ms. Nothing was refused as overloaded.

**Without gateways nothing changes.** Eighteen seeds gave the same trace of every message and write before and after the first commit of gateways.

## How long a node waits

The first rule was 10 ms at every slot, after which a gateway was passed over until it was on time. With work free of charge that stamps nothing again.
With `--cores 8 --load RATE --fault NOISY_NEIGHBOURS --for 8` it did, even in calm. The model's network card is that of a two-core machine behind a tunnel, and a hub's is 80% busy at these loads. Its queue passes 10 ms just after a window's end.

| Rule | Events a second | Stamped again, %: calm | Noisy | Pairs lost, %: calm | Noisy | Median totals, ms: calm | Noisy |
|---|---|---|---|---|---|---|---|
| 10 ms at every slot | 400,000 | 1.03 | 4.25 | 0.74 | 3.83 | 191 | 217 |
| In mid-window the frontier may trail by three slots | 400,000 | 0.96 | 2.22 | 0.67 | 1.82 | 191 | 214 |
| And there a late gateway is awaited again | 400,000 | 0.30 | 1.04 | 0.09 | 0.72 | 191 | 241 |
| 10 ms at every slot | 200,000 | 0.072 | 1.81 | 0.040 | 1.69 | 177 | 190 |
| Both changes | 200,000 | 0.024 | 0.29 | 0.014 | 0.21 | 177 | 185 |

Each row is one seed. Noisy windows vary a lot: the slowest took 257, 250 and 260 ms in the first three rows.

We expected the second rule to remove most of the calm share, and it removed almost none. A trace showed why: gateways were passed over at an early step, and were then 10 ms late for as long as the card was busy. So they were never awaited again. The third rule mends that.
What is left in calm comes at the window's end itself, where the wait can't be longer without delaying the final. **At 400,000 a second this model misses the aim of 0.1%.** It can't hold 2 million on 18 nodes at all, although real machines have, so real runs must decide.

The price of the rule is that one authorization's own final can wait 65 ms longer for a late gateway. A window's does not.

## Where a window's time goes

For 400 gateways and 18 nodes, on seed 1. Each row adds to the one above. The first was computed, and for the next two the simulated clocks were made exact.

| | Totals, ms | Pairs, ms |
|---|---|---|
| Distance: Singapore, us-west, and a subscriber in Tokyo. Pairs add `within` | 134 | 144 |
| A sync, and the hops within regions: follower, relay, owner, mirror, subscriber. Pairs wait for the step at 25 ms | 142 | 168 |
| The gateways' round trip to their node, which is 2 ms here | 145 | 171 |
| `everyday` clocks, narrowed by the gateways | 152 | 178 |
| Work and queues at 200,000 events a second, by the model's prices | 177 | 199 |
| The same 18 nodes without gateways, with `everyday` clocks and work free of charge | 257 | 338 |

So the gateways cost 3 ms, and win 105 as witnesses. A hop within a region costs about 1.3 ms. Removing relays and mirrors could thus gain under 3 ms while nothing queues, and they stay.
Relays do pass each event through a hub's network cards once more, and those queues are the largest part that is left. We did not try feeding a small hub's owners directly.

A first step at 20 ms, and not 25, took pairs from 178 to 173 ms with free work. Under load it took them from 199 to 212: stamps are 18 ms wide then, so some authorization always needs the next step, at 40. The step stays.

### What we tried to shorten it

On [separate machines](where-the-time-goes.md) the logs of single windows gave this order. The last lane's commit reached us-west after 135 to 220 ms, where distance and clocks need about 105.
The hops from there through a relay to the owners mostly took under 5 ms, computing 1 to 5, and delivery 15 to 30 within the region. A quiet mirror added about 5. **So relays and mirrors stay: the slowest home is what costs.**

Four small changes were simulated with `--cores 8 --load 250 --fault NOISY_NEIGHBOURS --for 8`, on seed 1. Times are means in ms. Eight noisy windows vary too much to rank them, so only calm is shown. None was kept.

| | Totals | Pairs | Stamped again, % | Messages for each node and second | Why not |
|---|---|---|---|---|---|
| As it is | 173 | 195 | 0 | 600 | |
| Wait 5 ms for gateways, and not 10 | 174 | 194 | 2.1 | 615 | No gain |
| A further step at 32 ms | 176 | 201 | 0.02 | 624 | Its messages delay the finals |
| No steps at 80, 90 and 100 ms | 170 | 190 | 0.01 | 554 | Small clusters without gateways [need them](frontier-steps.md#shorter-steps-for-wide-stamps-on-a-small-grid), and the layout does not know of gateways |
| No mirror for the soonest owner | 169 | 189 | 0.02 | 596 | A window would cross to a region once for each of its clients |

What could gain more was not built. Gateways need only one lane in each region. If the other lanes promised their frontiers ahead while they take no events, a window would wait for six homes and not 18, and gateways could choose the quietest.

## Pitfalls

- The wait runs from when the node first looks, and not from the slot. Silence is counted in ticks on both sides. So neither side blames the other for its own pause.
- The tolerated number of wrong witnesses follows the number of gateways. So a gateway counts in that number a second before its readings do, and a minute after it has gone. Otherwise the first two to connect could be a region's only two liars.
- A gateway that has been idle for 5 s is not awaited, so that an idle cluster stays idle. Its first batch is stamped again if a slot passes while that is on its way, which moves it by a one-way delay.
- Pings share a connection with batches, so a full link looks like a silent node. A gateway whose only node answers late now holds an eighth of its usual bytes, and does not hang up while receipts come.
- At first a gateway without a healthy node dialled two nodes in every region at once. When a whole cluster starts, that is 4,000 needless handshakes. It now dials one more region every 500 ms.
