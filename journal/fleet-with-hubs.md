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
