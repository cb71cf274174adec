# What a window waits for

**The questions.** [At the peak](the-proof.md#the-full-run) hubs were 43% idle, and yet pairs took 509 ms at the median and 986 at p99. One machine of 32 cores holds neither that load nor the noise of separate hosts.

1. For a slow window, how long did its last event spend in each queue, link, sync and collection?
2. How much of that is the collector's, and does another collector or heap do better on such hosts?
3. After the changes that follow from those, how do the old and the new code compare on the same machines, at half size and then at full size?

The smallest cluster that has the peak's load on each node is half of it: 18 nodes of eight cores, 96 gateways on 12 machines of four, and 24 generators of four, at 5 million events a second.

## Method

It is [that of the earlier runs](where-the-time-goes.md#method), with TLS, default settings and logs of each collection. Every run founds a new cluster. Calm is `everyday.json`, timed from second 30 to 80.
The peak is `peak.json`, timed from second 45 to 105. A hub's node is killed at second 70, and started at 85. Times are in ms, as median/p99, and **with so few windows p99 is the worst one.**

## What it waited for

Four runs of bc149b594 at half size came first. In three the kill was at second 80. Some machines' clocks were then 20 to 30 ms off, which sent us after one home that seemed always to promise late.
We timed phases and threads, and did not follow single events. So a wait within a phase is laid to its cause by a profile or a rig.

| Cause | How it showed | Change | Its gain by itself |
|---|---|---|---|
| Collections into fresh memory | Pauses of 100 to 330 ms on every hub node, for as long as the heap grew | [A fixed heap, touched ahead](fresh-memory.md) | Pairs 988/2,723 to 441/1,379, with a heap that was touched by hand |
| The hot partition joined its window only after the end | Pairs came 80 to 100 ms after totals | [Early pairs for hot keys](the-owners-last-steps.md) | 115 to 43 ms after the frontier, on one owner |
| A busy node stood in for the dead one | Its hub fell 9 s behind, and its lane was every hub's tail | [It waits for two horizons](standing-in-at-the-peak.md) | Not timed alone |
| Readers stayed with their own late hub | The worst windows, though other hubs had them 500 ms sooner | [They follow all owners](following-all-owners.md) | 45 to 70 ms on average, with nodes stopped at random |
| Far links fell behind after a rise | Relays 400 to 700 ms late, with idle cores | [Open windows](rising-links.md) | Shown on a rig. That it was the cause here is not |
| A commit waited for the home's own disk | The last sync took up to 341 ms | [Any majority](commits-without-the-home.md) | Totals 245–402 to 209–280, with a simulated slow disk |
| Steering took each pause for an overload | 115 warnings and 94 changes of holders in a minute | [Only the excess](refusing-only-the-excess.md) | Simulated only |

**Our wrong guess** was that nodes waited for one another, and so needed another way to coordinate. They did wait, but mostly for whichever of them stood still in a collection.
ZGC, which has no such pauses, was more than twice as bad.

## Old against new, at half size

Old is 0.4.0, and new is 1c49a1703. Each pair has its own seed. The hosts kept hubs' cores waiting for 0 to 2% of the time, and 14% on the worst machine. Nothing was shed.

| In the order of the runs | Totals | Pairs | Receipts | Refused as `overloaded`; of that, other merchants | Pairs missed | CPU s per million | The largest node, GB | The check |
|---|---|---|---|---|---|---|---|---|
| The peak, new | 289/538 | 357/983 | 105/**787** | 230,000; 1,566 | 2.0% | 8.4 | **8.6** | Not judged |
| Old | 322/1,425 | 511/1,778 | 104/784 | 3.7 million; 2.8 million | 4.1% | 8.9 | 7.0 | Failed, see below |
| Calm, old | 180/365 | 216/399 | 92/144 | 19,012 | 0.7% | 13.3 | 2.8 | Right |
| New | 182/202 | 211/233 | 93/119 | 0 | 0.4% | **13.5** | **3.6** | Right |
| The peak, old | 445/1,687 | 552/1,614 | 105/6,156 | 5.6 million; 3.7 million | 7.3% | 9.1 | 7.7 | Not judged |
| New | 253/673 | 304/772 | 100/1,721 | 2.1 million; 1.1 million | 2.5% | 8.3 | **7.9** | Right |
| Calm, new | 183/251 | 218/343 | 93/**154** | 0 | **0.8%** | **13.5** | **3.5** | Right |
| Old | 188/463 | 236/561 | 91/133 | 23,479 | 0.4% | 12.7 | 2.7 | Right |

A kill leaves hundreds of thousands of copies in doubt, which look-ups can't settle in time. `bench merge --url` settles them from the lanes, so only a run whose nodes were kept could be judged.
Without the lanes the second new peak showed 25,170 events "lost" and as many "doubled", and with them none. The first showed 101,812, and its lanes were gone. The first old peak showed 2,983, by 0.4.0's own check, which settles doubts wrongly.

## At full size

36 nodes of eight cores, 400 gateways on 102 machines of two, and 42 generators. **So gateways shared machines, four to one.** New is bb4b49376. The hosts took 1% of hubs' time, and 13% on the worst machine, where in [the proof](the-proof.md) they took ten times that.
Each row is one run. A run may find memory that the one before has used, which favours the old calm and the new peak.

| In the order of the runs | Totals | Pairs | Receipts | Refused as `overloaded`; of that, other merchants | Pairs missed | CPU s per million | The largest node, GB | The check |
|---|---|---|---|---|---|---|---|---|
| [The limit](where-the-time-goes.md#method), by distance | 134 | 144 | 76 | | | | | |
| 2 million a second, new | **191/218** | 214/**265** | 95/125 | 0 | 0.9% | **30.0** | **2.7** | Right |
| Old | 188/209 | 221/251 | 95/129 | 0 | 0.9% | 28.7 | 1.7 | Right |
| 10 million, with a kill, old | 630/1,277 | 751/2,003 | 111/8,294 | 10.7 million; 6.7 million | 5.9% | 10.2 | 10.6 | Not judged |
| New | 265/554 | 334/687 | 104/279 | 341,000; 232,000 | 1.0% | 9.0 | **12.1** | Right, 765 million events |

Nothing was shed. The new peak saved 9.99 million a second, and the old 9.80. The new one does not count as `sustained`, since its last quarter was 119 ms slower than its first.
The killed node had its partitions from snapshots 20 s after its start, and 71 s in the old run. CPU in calm is nearly twice the proof's, on both sides. These runs were timed sooner after the start, and the cause was not traced.

| Bar | |
|---|---|
| At the peak, pairs at p99 take half as long | Met at full size, with 0.34. At half size 0.48 and **0.55** |
| Nothing is shed | Met |
| Other merchants get no refusal | **Missed** |
| In calm, totals at p99 take 0.8 times as long | **Missed** at full size, with 1.04. At half size 0.55 and 0.54 |
| They take under 268 ms | Met in all three runs, but 0.4.0 did so too at full size |
| Receipts, missed pairs and refusals are no worse | Met at full size. **Missed** in one calm pair at half size |
| CPU is no worse | Met at the peak. **Missed** in calm, by 1 to 6% |
| Memory is no worse | **Missed,** by 0.2 to 1.6 GB |
| The goals: totals in 190 in calm, and pairs in 350 at the peak, at p99 | **Missed.** Each is about met at the median |

## Where the time goes

At full size, from the window's end. With six subscribers, 90% is the last.

| The peak | Old: half of the machines | 90% | The last | New: half | 90% | The last |
|---|---|---|---|---|---|---|
| A lane promises the end | 15/20 | 24/153 | 84/486 | 15/20 | 21/38 | 27/245 |
| That is on its home's disk | 17/23 | 29/161 | 114/756 | 17/23 | 25/43 | 36/246 |
| A relay has all of its lanes | 137/636 | 1,145/6,460 | 3,602/17,032 | 116/177 | 155/4,543 | 159/6,802 |
| An owner's totals are computed | 279/928 | 6,863/26,972 | 7,661/37,332 | 170/419 | 194/17,689 | 204/19,438 |
| A subscriber has all totals | 348/964 | the last | 630/1,277 | 214/460 | the last | 265/554 |
| It has all pairs | 541/1,403 | the last | 751/2,003 | 260/664 | the last | 334/687 |

| Calm | Old: half | 90% | The last | New: half | 90% | The last |
|---|---|---|---|---|---|---|
| A lane promises the end | 12/18 | 16/21 | 19/36 | 12/18 | 16/22 | 19/40 |
| That is on its home's disk | 14/20 | 18/25 | 24/42 | 14/20 | 18/24 | 23/67 |
| A relay has all of its lanes | 98/109 | 137/152 | 142/163 | 103/113 | 137/148 | 143/165 |
| An owner's totals are computed | 139/151 | 145/174 | 146/176 | 141/152 | 151/172 | 154/206 |
| A subscriber has all totals | 161/186 | the last | 188/209 | 160/186 | the last | 191/218 |
| It has all pairs | 194/220 | the last | 221/251 | 183/206 | the last | 214/265 |

| Hubs' nodes, over the timed seconds | Computing | In the kernel, mostly sending | Waiting for the host | Idle | The disk was busy | A node's pauses in the whole run, s; the longest of any, ms |
|---|---|---|---|---|---|---|
| The peak, old | 33% | 24% | 1% | 41% | 24% | 6.9; 272 |
| New | 27% | 22% | 1% | 48% | 26% | 1.4; 76 |
| Calm, old | 9% | 12% | 1% | 78% | 19% | 0.4; 98 |
| New | 10% | 12% | 1% | 76% | 19% | 0.2; 62 |

In calm, machines wait for distance. Tokyo's subscriber was last in 78% of windows, and the last sync was that of us-west-5 in 60%. At the peak the last were in London, which had lost the node, and in Frankfurt, which reads from there.
Before the kill, the new peak's pairs took 243 to 368 ms, but for one window of 595. That is under twice the limit for most.

## What stands in the way

| Gap | The measurement | What might close it |
|---|---|---|
| A hub that has lost a node can still collapse | From second 83, just before the restart, all of London fell up to 19 s behind, with two to three cores idle on the two nodes that we read. Its lanes changed leaders four times. The other hubs gave the finals, but waited for London's lanes, and all of the slowest windows but one are from then | [Traced and mended since](bugs/hub-falls-behind-after-a-loss.md). The node's one loop ran at 0.6 to 0.7 of a core then, and up to 0.9 at half size |
| Calm is 1.4 times the limit | The last promise takes 19 ms, of which the clocks and gateways' slots are most. Delivery takes 10 to 26 ms beyond distance, as before: finals were encoded once already | Encoding totals before the window's end, and fewer hand-overs between threads |
| A takeover | The kill's window had its pairs after 349 ms at full size, and [an election is near its round trip](commits-without-the-home.md) | Nothing small |
| Memory | The room for new objects is twice what it was, and the lead of touched memory is 0.4 to 0.8 GB | A room that follows the load, which G1 can't give at a fixed place |
