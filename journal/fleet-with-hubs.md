# Hubs and columns on 400 machines

## The questions

Nothing has run on separate machines since [columns](columns.md), [five holders](five-holders.md) and [hubs](placement.md). One machine with 32 cores runs 48 nodes at the customer's load for each.
It can't run 400 at that load, its regions of eight narrow their clocks badly, and it loses no packets. So these need machines:

1. **What do the median and the slowest windows take** with `everyday.json` on 400 nodes, and do the late ones coincide with retransmissions, collections, or neither?
   The tail grows with the number of connections, so a smaller cluster would not say.
2. **What gives out first** on the way to 10 million events a second? Half of the nodes now do all of the owners' work, and one thread has the busiest merchant.

## The first run

Commit 62e9deaa, with TLS and tokens, on 400 virtual machines with two cores each, and 12 more for generators. Nodes also logged their collections. Each machine recorded its retransmissions, its stolen time,
and how late a sleeping thread woke. Clocks were set once, and were up to 10 ms apart eight minutes later. Traffic goes through tunnels that use the machines' own cores. Every figure is from one run.

**Founding failed twice,** since [nodes halted](bugs/clock-in-a-comparator-halts-nodes.md). The rest is with that one fix. We had rehearsed with six processes. Founding 400 on one machine first might have shown it for nothing.

**At 2 million events a second,** for 150 s, all results of 295 million events were right, but the times were worse than the old release's:

| | Median | p99 | The older release, median and slowest |
|---|---|---|---|
| Totals, ms | 339 | 635 | 228 to 236; 283 to 317 |
| Pairs, ms | 423 | 690 | 276 to 309; 338 to 355 |
| Receipts, ms | 86 | 146 | p99 100 |

A million events cost 69 CPU s, against 43 to 56 then, without TLS and on other machines. A node sent 1,514 messages a second, and 82 bytes for each event crossed regions.

- **We expected lost packets, and found that no window was quick.** From 60 to 124 s the best took 280 ms. There were about 50 retransmissions around each window's end, the tunnels' own included.
- **Each hub was late as a whole.** Its owners had all events after 195 ms in us-west, 217 in London and 272 in Singapore, while most of the sampled relays had theirs after 80 to 160.
  A few machines lost a third to a half of their time to other tenants, in pauses of 20 to 80 ms. A hub waits for all its followers and relays, so we think that those set its time.
  [Replacing starved nodes](impaired-nodes.md) acted six times, and is made for worse cases.
- **Hubs carry the messages.** Their machines were 55 to 62% busy and the others 32 to 38%. Two thirds of that was outside the node, mostly in the tunnel, which pays by the packet.
- **Collections** took 10 ms at the median, 44 at p99 and 153 at most. With 73 a second in all, each window met one somewhere.

**Towards the peak,** we raised the rate in steps of 2 million, with a fifth on one merchant. At 6 million the cluster collapsed. Only that merchant's three owners were full, with 3.2 GB live on one.
They then judged themselves starved, so others took the partition over as well. Ingest was throttled to its floor, and finals stood still for 30 s at a time, even after the load had ended. That run's answers were not checked.

## The second question

Since then, nodes send fewer messages, [a lost packet costs less](lost-packets.md), [windows are pushed from two hubs](pushed-subscriptions.md), and sluggish nodes give up their roles.
The last of these has met only simulated trouble, and all were tuned on 48 nodes or in the simulator. **Do they bring the same 400 machines nearer to 190 ms, and does the cluster now bear more than it can take without collapsing?**

## The second run

The release archive of e5cb3652, with default settings and kernel, on new machines of the same size. These had faster processors and four times the stolen time, so part of each difference is theirs.
Clocks were also corrected for drift, and ended within 4 ms of their reference. All results of 455 million events were right.

| 2 million events a second, from 10 s on | First run, 150 s | Second, 230 s | Aim |
|---|---|---|---|
| Totals, median and p99, ms | 339, 635 | 293, 568 | p99 190 |
| The same once warm (60 to 124 s; 100 to 189 s) | 344, 635 | 274, 347 | |
| Pairs once warm | 431, 675 | 323, 427 | p99 230 |
| Receipts, p99 | 146 | 137 | 115 |
| CPU s per million | 69 | 51 | |
| Messages for each node and second | 1,514 | 923 | |
| Bytes between regions for each event | 82 | 111 | 155 |
| Refused as `overloaded`; as `unavailable` | 49,207; 7,146 | 39; 235,427 | |
| Takeovers | 25 | 231 | |

**So the answer to the first half is: nearer, but still far off, and no better than the older release.**

- **Owners were no longer the problem.** They had totals after 148 ms in us-west, 179 in London and 182 in Singapore.
- **But subscribers had them only after 235 to 260 ms, in the hubs too.** That fits windows that come from a far hub. In each hub 8 nodes had stepped aside, which is the limit, and we guessed that subscribers did not find their stand-ins.
  They did, but [asked the impaired owner last](subscribers-and-stand-ins.md) although it still computed. That is mended, and gains 81 ms in the simulator. Whether it explains this run is not known.
- **Sluggish nodes came and went:** 22 verdicts and 270 changes of holders in 90 s of calm. The takeovers and most `unavailable` refusals probably come from that.
- **Both holders at home of two lanes were killed together** at 205 s, and started 13 s later. The slowest window from then on took 503 ms for totals and 521 for pairs.

**Towards the peak,** in the same steps, one generator's log shows 6 million a second taken for 20 s with totals in 285 to 405 ms, and 8 million for about 10 s before it was throttled.
At 10 million, finals fell 3 to 17 s behind, events were shed, and the last windows had not come 30 s after the load. Again only the busiest merchant's owners were full, and one paused for 1.25 s in a collection.
That run's answers were not checked.

## The third question

Since then, [calm clusters no longer churn](calm-without-churn.md), [lanes take fewer steps](fleet-tail.md), and [a full owner no longer takes the others with it](bugs/hot-owners-fall-one-by-one.md). The simulator predicts a median of about 215 ms. **Is it right, over five warm minutes?**

One machine has shown that two cores can just hold a merchant of 2 million events a second, with nothing left for a tunnel. **If that merchant's three owners have six cores, do the other 397 machines hold 10 million, also when two holders die?**

## The third run

The release archive of 1706326b, with default settings, on new machines: 397 with two cores and those three with six. Subscribers had six machines of their own, beside the 12 producers.
Other tenants took 77 of the 812 cores on average, against 50 in the second run. All results of 595 million events, and then of 849 million, were right, and nothing was shed.

| 2 million events a second, from 10 s on | Second run, 230 s | Third, 300 s | Aim |
|---|---|---|---|
| Totals, median and p99, ms | 293, 568 | 284, 570 | p99 190 |
| Pairs | 336, 591 | 338, 598 | p99 230 |
| Receipts, p99 | 137 | 160 | 115 |
| CPU s per million | 51 | 46 | |
| Messages for each node and second | 923 | 797 | |
| Refused as `overloaded`; as `unavailable` | 39; 235,427 | 493; 8,144 | |
| Takeovers | 231 | 23 | |

**The churn is nearly gone, but the times are no better, and the simulator was wrong by 70 ms.** The best window took 217 ms and the worst 1,153. The last minute's median was 264.

- We would like to blame the greater stolen time, but within this run it explains little. Windows in the calmest quarter by stolen time had a median of 279 ms, and those in the worst 289.
- Retransmissions go with lateness more: 264 ms in the quarter with the fewest (42 around a window's end), and 314 in that with the most (112). The six windows over 500 ms had 99 to 163.
  They include the tunnels' own, and a paused machine causes them too, so they may be a sign and not the cause.
- By the stage gauges, delivery from the last owner took 16 ms. So the time now goes before the slowest owner has its events.
- Hubs were 72% of one core busy, of which the node was 30. We have never run 400 nodes without those tunnels, or on machines with cores of their own.

**The peak was held.** The rate rose in steps, with a fifth on one merchant.

| Median and worst, ms | Totals | Pairs |
|---|---|---|
| 6 million a second, for 20 s | 508, 964 | 559, 1,052 |
| 8 million, for 20 s | 453, 595 | 523, 636 |
| 10 million, for 29 s | 629, 917 | 728, 1,086 |
| 10 million, for 17 s more, after both holders at home of two lanes were killed | 651, 1,272 | 758, 1,274 |

- **The aim of 350 ms for pairs is far off.** Partitions without the busy merchant were no quicker, so the fleet as a whole was slow. Collections took 23 ms at the median and 188 at p99.
- The window of the kill took 779 ms. Two later ones took over 1 s, the first just after the two nodes had been called away.
- Receipts took 437 ms at p99. Of all copies, 481,000 were refused as `overloaded` and 196,000 as `unavailable`, and were sent again.
- The busy merchant's owners used 1.5 to 2.1 cores and up to 12 GB, and their tunnels up to 0.9 more. So two cores would not have done.
- A million events cost 15 CPU s. `survive=two-regions` was not run at this size.

**What we would try next.** Machines with cores of their own and a real network, to learn how much of this is ours. Then fewer, larger hub nodes: a window waits for the slowest of 200, and each sends 10,000 packets a second.
