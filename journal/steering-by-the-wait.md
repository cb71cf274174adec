# Steering intake by the wait

The bar: offered three times its capacity, a cluster saves 90% of that capacity, and no final takes over 1 s. Nothing is refused in calm, or for a rise that can be borne.

**It is met on 12 simulated nodes. It is missed [on 48 with one full partition](#a-second-vote-after-all), and a slow or restarted owner still makes some nodes refuse a bearable load.**

## The collapse on 400 machines

With a fifth of the load on one merchant, 62e9deaa collapsed at 6 million events a second. Finals stood still until the run ended, 25 s after the load. The logs show four steps.

1. The three hot owners paused for up to 2 s, again and again, [while their heaps grew](hot-owner.md).
2. They were judged starved, and their relays and lanes went to the next node of the hub.
3. That node was judged starved some seconds later, and then the next. In one hub the wave passed from the 7th node to the 19th, and it went on after the load had ended.
4. Every owner of a hub needs every row, so one such relay held up all of them. Ten of one hub started again from snapshots within a second.

A wave that needs no load must be fed by the recovery itself. The code has such a loop. A new relay read back 2 s, and gave each reader that was further behind a merge of its own, over all 20 lanes.
After a starved relay all readers are further behind: dozens of owners, and of nodes that only follow the frontier. **This is inferred.** The counter of those merges was not read on the nodes of the wave.

Now a stand-in reads back up to 15 s for its first reader, and a reader without partitions never needs a batch that was dropped unless it had a proposal.
In a 6 s stall of 48 simulated nodes, the first change alone cut such merges from 95 to 72, and did not change finals. The second was not measured. A backlog holds 16 MB, a few seconds at these rates, so owners can still fall out of it.

**A wrong guess:** that clients' retries swamped the nodes. In five nodes outside the wave, packets and CPU stayed level for the first 40 s of refusals.
The client backs off all the same, up to 480 ms for a node that saves nothing between two refusals. In its test that leaves about 2 tries a second for each such node.

## What was wrong with the old loop

- It said only yes or no. It said yes after 300 ms of queue at two checks 200 ms apart, and relays passed that on every 200 ms.
- It saw only the owner's own queue, and not one in a link, in a node's loop or in a relay.
- It cut to 0.7 of the usual rate, however long the queue.
- Two timers in a row that were 60 ms late counted as overload. That refused 49,000 events on the calm fleet.

## The design

The signal is a wait in milliseconds, and each home steers it towards 200 ms.

| Part of the wait | How it is measured |
|---|---|
| In the partition | The age of the oldest unfinished work, or the queue divided by the speed |
| Into the node | The least lateness of feed messages, or of the loop's timer, over three ticks |
| In the relays | How far the median row has fallen behind since its relay last had nothing left to send |

None of them reads a clock of another node, and none grows in a stall or under a hold. That ruled out the simplest signal, the lag of finals: slowing a producer that holds the frontier back would make it worse.

The limit is the mean of the last 2 s, times `1 + (200 ms - wait) / 1.2 s`. The mean follows the limit, so this is a proportional-integral controller.
The news takes about 400 ms across oceans. At three times capacity, 0.8 s of queue are let in before any cut can act, and that is the floor for a design that refuses no bearable rise.

## Tries in the simulator

`Burst` has 12 nodes pay for their work, and raises the load from 200,000 to 3.6 million a second within a second. The network cards are full first. Each cell gives all partitions, and then one. One seed.

| Step | Saved in the first 8 to 12 s, thousands a second | Slowest totals, ms |
|---|---|---|
| The old loop. It bore 1,100, and at 1,300 fell to 934 and 804 | 720, 800 | 1,396, 1,226 |
| The wait in the partition alone, on a rise in steps | 0, 73 by the end | finals stopped |
| With the wait into the node, counted three times (offered 4,500 and 4,000) | 1,005, 951 | 1,287, 1,314, and it swung |
| That wait plus up to 100 ms, and 1.2 s in place of 0.75 | 777, 747 | 1,084, 1,076 |
| **Feeds may be later by the wait** | 1,122, 1,103 | 772, 819 |
| A deep cut counts as 0.8 of the mean | 1,149, 1,129 | 767, 828 |
| The mean follows three times as fast while nothing waits | 1,184, 1,149 | 775, 832 |
| Windows got their quiet part, and capacity rose to 1,300 | not noted, 973 | 1,368, not noted |
| A tick without messages keeps the last wait | 1,332, 1,311 | 823, 964 |
| The steps of the next table (offered 4,000) | 1,315, 1,250 | 658, 772 |

The largest gain is patience. Without it the onset asked 313 and 434 stand-ins, whose copies kept the cards full for four more seconds. With it, it asked 1 and 2.
Its price is that a relay which falls silent under overload is replaced up to 2 s later. One whose connection breaks is replaced at once, as before.

48 nodes with one partition bear about 2 million a second. Offered 5 million:

| Step | Saved | Totals of the first six windows, ms |
|---|---|---|
| As above | 2,103 | 2,214, 3,455, 3,686, 3,712, and no recovery |
| With the wait in the relays | 1,836 | 2,222, 3,195, 2,767, 2,006, 1,061, 1,043 |
| Streams opened in a queue are not believed for 10 s | 1,760 | 2,222, 3,209, 2,783, 2,136, 1,178, 547 |
| Twice the patience, which fades slowly | 1,857 | 2,042, 3,035, 2,403, 1,517, 558, 436 |
| Not kept: twice the gain | 1,855 | 2,068, 2,716, 2,314, 1,429, 598, 691 |
| Not kept: a first limit of 0.6 of the mean, which a false alarm would pay for | 1,912 | 1,952, 2,257, 1,401, 597, 332, 397 |
| **A limit begins in debt, by 300 ms of the excess** | 1,940 | 1,899, 2,312, 1,895, 1,248, 655, 361 |
| Not kept: by 500 ms | 1,898 | 1,884, 2,112, 1,586, 1,210, 621, 699 |

The debt was then measured against the first limit. It is now against the mean, so that a steady load has none; these runs were not repeated.
There a few rows fall much further behind than the median. Probably their relay or follower is a hot owner, so that their events pass its full card several times. That onset still asks 354 stand-ins and moves 6 lanes.

## The onset

A trace of 48 nodes, offered 6 million, showed where the 2.3 s came from. An owner knew of its queue 0.8 s into the rise, but had a second vote only at 1.5 s, since votes cross an ocean and the full cards at both ends.
So we let an owner do without a second if its wait has just begun in a *surge*: its events have doubled, by their own time, to over 8 MB a second. A slow machine or a pause makes no surge.

Each cell has two seeds. The saved rate is of the first 10 s, in thousands a second.

| Step | 48 nodes: saved | Slowest totals, ms | 12 nodes: saved |
|---|---|---|---|
| Before (one seed) | 2,015 | 2,364 | |
| No second vote in a surge | 2,075, 2,085 | 1,840, 1,677 | 1,213, 1,206 |
| Not kept: its wait counts twice | 1,870, 1,929 | 1,166, 993 | 1,124, 1,121 |
| **Its wait counts 100 ms more** | 1,916, 1,894 | 1,202, 1,012 | 1,130, 1,121 |
| A first guess of up to 1.4 times the mean, and 0.9 s in place of 1.2 | 1,933, 1,940 | 1,072, 1,074 | 1,177, 1,158 |
| 1.7 times, and up to 200 ms of the wait into the node count twice | 1,955, 1,964 | 959, 970 | 1,186, 1,167 |
| Not kept: that with 1.2 s | 1,988, 1,981 | 1,028, 986 | 1,190, 1,168 |

Acting 200 ms sooner gained a second, since few stand-ins are then asked: the onset's own windows took 175 to 320 ms. The slowest are now those of the steady flood.
The price is that a bearable surge is limited for some seconds if one owner waits 100 ms in it.

## Real processes

Six nodes in three processes on three cores, with the generator on a fourth, on a machine that was busy with other work. The load is `burst-threefold.json`'s: 150,000 a second, and 2 million for 11 s.
The client's backlog then keeps the cluster full for 10 to 25 s more. One run each; no answer was wrong. The times are of the windows until the load ended.

| | Saved in each 5 s of the flood, thousands a second | Slowest totals, ms | Slowest pairs, ms |
|---|---|---|---|
| The old loop | 1,063, 749, 1,095, 1,180 | 17,999 | 18,060 |
| New, with a mean of 2 s throughout | 738, 821, 754, 422 | 1,006 | 1,124 |
| The same, from 200,000, with a limit left from an earlier hiccup | 195, 524, 727, 829 | 1,199 | 1,236 |
| With the quicker mean, and a limit that ends sooner | 577, 618, 604, 563 | 856 | 856 |
| The same, 90% on one key | 691, 781, 732, 457 | 800 | 1,285 |
| **All changes** | 735, 911, 1,139, 1,164 | 706 | 859 |

Capacity moved with the machine's other load and was not measured apart, so these runs do not prove the 90%. In the last, the nodes used 2.8 of their 3 cores and saved 91% of what the old loop did, which left much of its events uncomputed.
The load was only about twice its capacity. A rise from 50,000 to 450,000 within a second logged no refusal, and totals took at most 120 ms.

## Brief queues

On 30 machines under faults, nodes in the hubs refused events 35 times because of the wait into the node, often just as a peer had failed. That was up to 0.5% of a node's events, and about a third of a second's worth each time.
That wait now limits a node's own intake only once it has stood for a second. As a part of an owner's wait it still counts at once.

With that, 12 simulated nodes saved only 1,171, which is just 90%. We first blamed the messages that steering costs, but fewer gained nothing. The refusals of each node showed the cause:
the owners heard their own news last, through their full cards, and so kept the largest shares of the intake. An owner now limits itself at once, and a node's own wait counts whenever owners report one.

| With a first guess of up to 2.2 times, and 1.2 s | 12 nodes: saved | Slowest totals, ms | 48 nodes, a new seed: saved | Slowest totals |
|---|---|---|---|---|
| Before | 1,181, 1,179 | 863, 700 | | |
| An owner limits itself | 1,202, 1,218 | 709, 667 | 2,039 | 1,016 |
| And a deep cut counts as 0.85 of the mean | 1,276, 1,278 | 768, 727 | 2,033 | 1,134 |
| Not kept: acting at 150 ms in a surge, without the self-limit | 1,319, 1,265 | 980, 970 | 2,014 | 1,648 |

Before the self-limit, with 0.9 s, three new seeds at 48 nodes saved 2,008 to 2,030 and took 967 to 1,035 ms.
[One run of real processes](hot-owner.md#six-processes) with 0.8 had slower finals than before all this, so we took 0.75. That has run only in the simulator. There 12 nodes saved 1,218 within 778 ms, and two new seeds at 48 saved 2,067 and 2,015 within 1,126 and 984.

## A second vote after all

The lone vote [refused bearable rises](bugs/one-owner-refuses-a-bearable-rise.md). In these runs one owner of 12 simulated nodes is hindered, while the load rises from 100,000 to 600,000 or 780,000 a second.
Refusals are those of the other nodes in 4 s, in thousands. The floods are threefold, on one partition. Each figure is a seed.

| In a surge | First guess | Refused: it stops for 150 ms of each 450 | Refused: it is three times slower | 12 nodes: saved | 48 nodes: slowest totals, ms |
|---|---|---|---|---|---|
| No second vote (d9366001) | 2.2 | 242, 180 | 504, 530 | 1,263, 1,251 | 1,087, 1,089 |
| Nothing special | none | 0, 0 | 90, 92 | 1,258, 1,271 | 3,054, 3,416 |
| Any second will do, and votes are cast from 100 ms | none | 0 | 90 | 1,261 | 2,064, 1,351 |
| From 70 ms | none | | 92, 92 | 1,237, 1,152 | 1,116, 1,409 |
| From 50 ms | none | 0 | 576 | 1,154 | 940, 935 |
| From 25 ms | none | 230 | 616 | 1,179 | 1,096, 1,080 |
| **From 70 ms**, new seeds | 1.3 | 0, 0 | 86, 88 | 1,216, 1,235 | 1,522, 1,267, 2,149 |

So knowing of a surge pays, and we gave up a part of its gain to keep one owner from slowing all. bac896f7 took 2,557 ms at 48 nodes.

The [later finals of real processes](hot-owner.md#six-processes) were real, and came from the first guess. Here six nodes ran in two processes on a core each, on a busy machine. One key rose from 130,000 to 1.7 million a second.
The first four rows ran in turns. Each figure is a run, and no answer was wrong.

| | Saved, thousands a second | Slowest totals, ms | Slowest pairs, ms |
|---|---|---|---|
| bac896f7 | 402, 398 | 277, 297 | 550, 500 |
| No second vote, a guess of up to 2.2 | 562, 582 | 695, 654 | 772, 662 |
| The same without a guess | 520 | 102 | 388 |
| Neither | 489 | 291 | 292 |
| Votes from 75 ms, and 1.3 | 555 | 339 | 427 |
| **Votes from 70 ms, and 1.3** | 489, 634 | 196, 497 | 838, 628 |

The slowest pairs did not improve. With no guess at all, ten simulated floods saved 1,153 to 1,259, around the bar of 1,170. With 1.3 they saved 1,223 to 1,308.

## What is left

- One full partition slows all keys. To refuse only its events, the client would have to keep a line and a window for each partition.
- If all routes into a node grow longer at once, it takes that for a queue. On 18 simulated nodes, 200 ms more were reported as a wait of 300 ms for 11 s, which is enough to limit intake.
  A pause, a suspended machine, a cut-off hub and a stalled lane gave no wait above 100 ms. One slow relay, or 1% of lost packets, gave about 250 ms on a few nodes, for a tenth of a second at most.
- Ten seconds after a hot owner's restart, 12 simulated nodes at a third of their capacity refuse about 0.4 s worth of events. So did bac896f7, whose nodes blamed their own links. [The snapshot filled its source's link](bugs/catch-up-refuses-events.md), and less of that is left.
- Fairness among producers is whatever their windows give.
- A queue in the links of a few relays is not seen, unless their nodes own the same partition.
