# The usual window, with and without an absent node

**Problem.** Measured from outside on 400 machines, the usual window's totals took 251 ms and its pairs 379. With one node away,
pairs took 590, and with a region away 930. In a fleet of that size some node is nearly always away, or has no producers.

Figures below are in simulated ms, from `./tidemark simulate --calm --clocks everyday`, unless they say otherwise. Real machines
have been about 20 ms slower for totals, and 45 for pairs.

## Four changes

1. **A node rests only while the cluster around it has no events** (`lane.EventActivity`). A lane, a tap or a relay that had had no events
   of its own for a second skipped the [frontier steps](frontier-steps.md), and the pairs of every window waited for its three timers.
2. **An absent node's lane is led by the best-placed holder** (`Layout.preferredLeader`). The holder that feeds the relays learns of a
   commit after half a round trip as a follower, but needs a whole one as the leader.
3. **A node's witnesses are its whole region,** up to 96, and not 21. This costs trust: at 400 nodes at most 6 of 65 clocks may be wrong at once,
   where it was 6 of 21, and a reading counts for 8.7 s. `clock_faults` buys that margin back, with wider stamps.
4. **Steps come more often just after a window's end,** while its pairs wait.

Each alone and all together, with `--nodes 400 --without node --seeds 1..2`, and early steps at 25, 40 and 60 ms:

| | totals | pairs | one authorization | stamp width | messages a node and second | most peers |
|---|---|---|---|---|---|---|
| none | 219 | 477 | 354 | 35 | 1,187 | 87 |
| only 1 | 219 | 324 | 261 | 35 | 1,192 | 87 |
| only 2 | 219 | 474 | 349 | 35 | 1,187 | 87 |
| only 3 | 201 | 476 | 325 | 14 | 1,209 | 96 |
| only 4 | 219 | 476 | 340 | 35 | 1,270 | 87 |
| all four | 194 | 220 | 232 | 14 | 1,304 | 96 |

The second shows when a region is away. Without Singapore, on 24 nodes, it takes totals from 268 to 229 (`AbsenceTest`).

The early steps are now 25, 40, 55 and 70 ms after a window's end. On 48 real machines the widest usual stamps had 84 ms, so pairs needed 52, and waited for the step at 60.
With vague clocks on 48 nodes, totals and pairs went from 286 and 415 to 272 and 383, with the changes below.

## Half of the subscribers have no owner in their region

By distance alone, the worst subscriber had a final 189 ms after the window's end. With an owner in every region it would be 162.
But the 27 ms between those came less from the last hop than from a detour before it. Tokyo's nearest follower is in Singapore, so
Tokyo's news reached Virginia after 151 ms. Through its other follower, in us-west, it takes 90. And a subscriber's nearest owner may
be the last to hear from the other side of the world.

| `--nodes 48 --seeds 1..4` | totals | pairs | price |
|---|---|---|---|
| before | 216 | 249 | |
| Subscribers ask first the owner whose final should arrive first | 206 | 247 | none |
| Relays read from the follower through which the farthest region hears soonest (`FeedPaths`) | 204 | 242 | us-west relays two regions' events, and Singapore none |
| **Both (chosen).** By distance, 172 | 193 | 235 | the busiest node's CPU rises from 17 to 20% |
| Both, and an owner in every region (the commit "Try an owner of each partition in every region") | 184 | 225 | 45% more bytes sent, and twice the owners' computing, memory and archives |

The prices are from `--load 5000`. The choice has one more: a fault's worst window is later. Over 18 seeds on 24 nodes the mean stayed the same,
but the worst kill went from 510 to 542 ms and the worst pause from 662 to 678, while the worst cut of a region fell from 657 to 618.
Under load, one kill of Tokyo went from 640 to 703. The whole gain depends on the round trips in `regions.json`; with others there may be none.

With everything, at 400 nodes, totals and pairs take 187 and 212 in calm, without one node, and without one node's producers; 192 and 217
without Singapore; and 194 and 220 without Virginia. In 5 s the busiest node talks to 141 peers in calm, and to 180 with a node of us-west away.
It was 215 when that node failed while all the others were still learning the lanes after their start.

## Provisional totals

The simulation now times them as `bench` does (`ProvisionalWatcher`). It gave a p99 of 268 at 48 nodes, where real machines had 275.

| Each added to the shorter ways above, which gave 169 and 257 | p50 | p99 | messages |
|---|---|---|---|
| **A poll that found nothing looks again at the next events,** and not 40 ms later | 151 | 246 | 882 |
| That, and **a leader tells of its sync at every step,** and not with its next entry | 141 | 230 | 905 |
| The first, and owners gather for 10 ms and not 30 | 146 | 244 | 882, and more wake-ups |
| The first, and polls follow each other after 20 ms and not 50 | 150 | 244 | 882 |
| The first, and steps of 20 ms and not 40 | 141 | 233 | 1,235 |

We kept the two in bold. Those runs had groups that left some regions far from every owner; with the final ones the p99 is 242 at both 48 and 400 nodes.
At 400, steps of 40 ms and not 60 would make it 229, for 24% more messages. What remains is distance, one step, and a poll's round trip.

## The tail

We looked for periodic work on a node's loop, and found none. With six real nodes at 30,000 events/s, 11 tasks and timers in 45 s took over
1.5 ms of CPU, and the longest 5.4. (Reads from sockets were not timed.) On 48 real machines, 150 collections in 73 s took 8 ms or more, with a p99 of 28.
None of the 14 latest syncs, commits or relays there fell in a collection on the same node. Most of the late syncs and commits were on two machines that were
132 and 166% busy, of which their nodes had 24 and 29.

On 400 machines, in one run, the calm median was 226 for totals and 277 for pairs, and 265 and 315 with Virginia away. But 10 of 58 calm windows took over
260 ms, and the worst 317. One of those waited for a collection of 91 ms. In most of the others a single lane was promised or committed 20 to 120 ms late,
each time on another node and with no collection there. TCP retransmitted about 45 times a second across the cluster, which may be the cause. **This is not solved.**

**Nor is the cold start.** In that run the windows of the first 23 s under load took 370 to 890 ms. Compiling took the median node from 20% of a core to 58%,
and one machine after another then ran at 190 to 200% for about 7 s, of which its node had 55 to 90. Most of the longest collections fell in those stretches.
We tried other JVM flags on six cold nodes that shared four cores, alternately, for 16 s each, on a busy machine. No gain was above the noise, so the flags stay.

| real ms, three runs | totals, median | totals, worst |
|---|---|---|
| three threads each for collecting and compiling, as on two cores | 309, 354, 324 | 477, 542, 663 |
| two each | 337, 291, 327 | 622, 355, 650 |
| two for collecting, and compilers at the lowest priority | 326, 313, 323 | 523, 555, 441 |

Running made-up events through a node before it is ready was not tried.

## Wrong guesses

- That every node sees events in some role. Nodes that have just joined own no keys and hold only each other's lanes, so after eight were added
  pairs took 399 ms for good, and not 239. Gossip now tells whether a node has seen events.
- That groups could be chosen by the time to final alone. That put us-west, London and Frankfurt together, 165 ms from a reader in Singapore.
  `OwnerGroups` now counts a poll's whole round trip.
