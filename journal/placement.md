# Where holders and owners go

## The problem

Every final waits for every lane. With three holders, two that failed together stopped all merchants: 30% of failures of ten nodes among 400 did.
`replicas=5` cured that, but made finals much slower. Owners were spread over all regions, so an event crossed between regions 4.5 times, and its
way had a floor of 172 ms where light needs 125. The grid was sized once, by the founders.

## The options

All are in the code, as values of `survive` and `owner_regions`.

Simulated, with `simulate --calm --nodes 48 --clocks everyday --seeds 1..2`. Times are means in ms, and messages are for each node and second.

| Holders | Owners | Totals | Pairs | Messages | Of them feeds |
|---|---|---|---|---|---|
| 926ea8bf: three | all regions | 195 | 241 | 1,016 | 343 |
| `replicas=5` | five, in all regions | 254 | 297 | 1,273 | 348 |
| five, two at home | all regions | 212 | 258 | 1,233 | 327 |
| three | us-west, london, singapore | 163 | 212 | 895 | 171 |
| **five, two at home** | **us-west, london, singapore** | **161** | **209** | 1,238 | 167 |
| five, two at home | us-west, frankfurt, tokyo | 183 | 231 | 1,222 | 167 |
| five regions | virginia, singapore, tokyo | 196 | 244 | 1,157 | 168 |

So hubs with their own relays give nearly all of the time, 32 ms by themselves, and halve the feeds' messages. The two further holders give 2 ms, cost 340 messages, and are what survives
a second failure. Without hubs they lose 17 ms. At 400 nodes the default takes 150 and 176 ms (one seed).

Real processes on one 32-core machine: `bench workloads/everyday.json --nodes 48 --per-process 4 --rate 240000 --wan --seconds 35`, one run each, alternately.

| Seed | Build | Totals, p50 / p99 | Pairs, p50 | Receipts, p99 | Bytes between regions | CPU s per million |
|---|---|---|---|---|---|---|
| 505 | 926ea8bf | 228 / 256 | 276 | 104 | 186 | 54.6 |
| 505 | default | 199 / 214 | 244 | 102 | 78 | 55.9 |
| 506 | 926ea8bf | 206 / 229 | 250 | 99 | 186 | 52.8 |
| 506 | default | 175 / 204 | 225 | 100 | 78 | 55.9 |

That is 0.87 and 0.85 of the time for totals, and 0.89 and 0.90 for pairs. The goals were 0.8 and 0.85. Placement alone took the bytes from 186 to 122, and columns did the rest.

An earlier series, before columns, compared placements. Other tenants took up to five of the machine's cores then, so its tails mean little.

| Seed | Placement | Totals, p50 | Receipts, p99 | Bytes | The default, on that seed |
|---|---|---|---|---|---|
| 505 | `survive=two-regions` | 209 | 192 | 165 | 199 ms |
| 506 | `survive=one` | 200 | 118 | 121 | 196 ms |
| 507 | hubs in us-west, frankfurt and tokyo | 235 | 144 | 122 | 207 ms |

## The roofline

With three owners the floor is 134 ms: Singapore to us-west, and on to a subscriber in Tokyo. The slowest clock comes on top, 42 ms on seed 505 and 23 on seed 506, and so does one sync at the far end, 8 to 13 ms there.
That makes about 186 and 167, against 199 and 175 measured, and goals of 182 and 165. The rest is the two hops inside a hub. So placement alone can't quite reach the goals at this size.
We had expected more, by taking 172 ms off the old times. But only the worst path had that floor, and a slow clock elsewhere cost nothing. With hubs nearly every region's path is close to the worst, so the slowest clock counts wherever it is.

## Failures

The slowest window, in ms, on the same machine and at the same size, one run each. Every answer was right.

| Workload | Slowest window |
|---|---|
| `two-of-one-lane.json`: killed; paused; slow | 557; 277; 852 |
| `failures.json`: a kill; a pause; a wipe; a hub cut off | 610; 489; 436; 660 |
| `two-regions`: the hub Virginia and a node in London killed | 670 |
| `two-regions`: the hubs Singapore and Tokyo killed | **1,155** |
| `maintenance.json` | **1,640 to 3,362**, and 544,000 events shed |

The last is not explained. Its victims get a process each, so over 30 JVMs shared the 32 cores, and other tenants took nearly six of those. The median window took 814 ms, and even the first restart was slow.
An earlier run also ended badly, and its figures were lost. 926ea8bf was not run beside either. Hubs put all owners on half of the nodes, so overload may well come sooner with them.

We then timed its first 50 s, in which a node and then Virginia restart, alternately with 926ea8bf, three times each. Nothing was shed. The slowest window took 440, 260 and 241 ms at ab7be240,
against 574, 582 and 337. The first of ours was not `sustained`; the host was busy then. Those 50 s restart no hub, and add or remove no node, so the bad run is still not explained.
One lead comes from the simulator: while London, a hub, was away and returned, nodes sent 1,223 and 1,836 MB, against 230 and 172 with the old placement, though no window took over 278 ms.

At a5a9d4de, on a quiet host, neither came back. In the first 150 s of `maintenance.json`, which have all its faults, nothing was shed, and the slowest window took 571 ms, when the hub London restarted (one run).
With two hubs killed it took 586 and 839 ms, on seeds 505 and 506. We changed nothing for either, so the busy host is the likely cause of the first.

## Wrong guesses

- **Hubs in us-west, Frankfurt and Tokyo, for 127 ms.** That sum chose the best hub for each lane and subscriber. But a hub has no final until it has heard from every lane, so Singapore's subscribers
  wait for Frankfurt to Tokyo, and then for Tokyo to Singapore: 162 ms. `FeedPaths.cost` takes the slowest lane first.
- **Planning all holders for each candidate set of hubs.** It took 1 s for 30 regions, and 198 s for 100. Above eight regions the search now assumes the direct way, and takes 31 and 234 ms.
- **That groups of holders could be disjoint.** Two at home make a set that serves only two lanes, so there are at least 200 sets of five, each with ten fatal triples. Only their overlap can be chosen.
  Giving each seat to a node that already shares the lane's other holders left 20% of failures of twenty nodes fatal. Seating partners alike, and other regions' lanes before the hubs' own, made it 15%, for one more lane on some nodes.
  Letting a node give up a partner that is not mutual took a cluster that grew at once from 26% to 16%. Three holders with hubs have more fatal pairs than without (1.1% against 0.7%).
- **Relays on the idlest nodes.** Those are the ones that have just joined, so every join moved the relays. Older nodes now go first.
- **Asking all holders at a swap.** With three hubs and five holders that opened twelve more streams for a lane. A hub now asks only as far as its own usual holder.

## Other choices

- **Fewer than ten nodes keep the old placement.** With one node to a region, hubs would put all computing on half of the machines. This was not measured.
- **`replicas` alone means the old placement.** Every stored list of settings names it, so no flag for old clusters is needed. A file that names nothing must mean the same, because a node with an empty disk has only the file to go by.
- **Owners count each other's overload.** A relay used to, but each now sees one owner of a partition. Letting the lanes' homes count would have sent sets of partitions up both hops.
- **Columns follow the members, and rows only grow.** Moving a lane between rows would give a row's frontier a new meaning in gossip. A relay works out from its own layout what to merge, so nodes need not agree on the columns.
  In a cluster that grew from 6 nodes to 400, the busiest relay now has under 3% of all events, where it had 17% (`GridTest`).
- **Nodes outside the hubs hear of the frontier at multiples of 250 ms.** They are the same on all relays, and a stream's rest counts when two are compared. Otherwise a stand-in would look as good as the first choice, and be kept.
