# Where the time goes at full size

**The questions.** [Gateways as processes](gateway-processes.md#questions-that-only-separate-machines-can-answer) has four that need 400 machines. Two more need the same cluster:

5. In which phase does a window lose its time against the limit, and is that all machines' work or the last one's?
6. At 10 million events a second on 36 nodes, which thread is full first?

One machine holds neither the load nor the gateways. The smallest cluster has 400 gateways of one core, 18 nodes of eight and 18 generators of four. The peak adds 18 nodes and 12 generators.

## Method

TLS was on, and all settings and heaps were the defaults. Round trips were those of `regions.json`, and clocks those of `everyday.json` with 2 ms of slack. chrony held the machines' own clocks within 1 ms of one another's.
Each node logged when it passed each phase of each window, and `bench/probes/phases.py` made the tables ([how](../docs/internals/benchmarking.md#where-the-time-goes)). Each figure is from one run. Times are in ms, as median/p99 of windows.

**The machines were noisy.** The host kept a hub's cores waiting for a quarter of the time, and for 64% on the worst machine. That share rose with a machine's own load: a set that lost under 1% while it was idle lost 24% under ours.
Traffic went through tunnels on the same cores, which is much of the kernel's share below.

**The limit** is distance. Singapore's last event needs 82.5 ms to reach us-west, and the result 51.5 more to reach Tokyo, which makes 134. No other hub serves Tokyo sooner. Pairs add `within`, and a receipt needs the nearest other region, at most 76 ms there and back.

## Before the work on speed

The code was that of e70cf4ab9.

| | Totals | Pairs | Receipts | Refused as `overloaded` | Shed | Pairs missed | Stamped again | CPU s per million | Of that, gateways |
|---|---|---|---|---|---|---|---|---|---|
| The limit | 134 | 144 | 76 | | | | | 0.27 | |
| The aim, at p99 | 190 | 250 | 120 | | 0 | | 0.1% | 8 | |
| 2 million a second, 120 windows | 328/731 | 484/737 | 110/17,498 | 2.3 million | 4,781 | 11.7% | 1.0% | 17.3 | 8.9 |
| The same on 18 other nodes, with 30 generators, 100 windows | 281/889 | 383/966 | 117/646 | 860,000 | 0 | 5.7% | 2.7% | 18.3 | 9.7 |
| Those with faults, 165 windows | 332/897 | 452/951 | 116/478 | 1.2 million | 0 | 8.6% | 3.6% | 22.8 | 13.5 |

No answer was wrong, lost or doubled, over 1.07 billion events. In the first run, one generator in Virginia fell behind once its client had to split batches, and caused the slow receipts and all that was shed.
**The usual window takes 2.1 times the limit, and the slowest 1% take 6.6 times.**

The second run's phases, from the window's end:

| Phase | Machines | First | Half | 90% | Last | The tail | Most often last |
|---|---|---|---|---|---|---|---|
| A lane promises the window's end | 18 | 10/13 | 18/20 | 28/123 | 40/270 | 12 | london-2 in 43% |
| That entry is on its home's disk | 18 | 12/16 | 21/26 | 43/187 | 63/388 | 20 | london-2 in 37% |
| A relay has all of its lanes | 9 | 114/183 | 160/702 | the last | 226/3,821 | | London's in 67% |
| An owner has all relays | 9 | 162/703 | 190/856 | the last | 242/4,081 | | london-1 or london-2 in 64% |
| Its totals are computed | 9 | 166/714 | 194/863 | the last | 252/4,099 | | the same in 63% |
| A subscriber has all totals | 6 | 197/755 | 238/809 | the last | 281/888 | | London, Virginia or Frankfurt in 83% |
| It has all pairs | 6 | 302/803 | 350/857 | the last | 386/966 | | the same in 74% |

What the machines did meanwhile, as a share of their cores, on average and on the worst:

| | Computing | In the kernel, mostly sending | Waiting for the host | Idle | The disk was busy | Busiest thread, in cores |
|---|---|---|---|---|---|---|
| Hubs' nodes | 14%, 22% | 15%, 17% | 24%, 45% | 46% | 33% | The node's loop, 0.54 |
| Other nodes | 5%, 5% | 10%, 13% | 13%, 44% | 72% | 17% | The node's loop, 0.39 |
| Gateways | 6%, 17% | 6%, 21% | 7%, 35% | 81% | 0 | |

**Machines mostly waited,** first for distance and then for one another.

- **The last were last because their machines were slower.** london-2 and virginia-2 lost the most to their hosts. A slow owner does little harm, since two others give the same finals. A slow lane delays everybody.
- **Passing a slow node over made things worse.** For 20 s London's nodes took each other's partitions in turn, although two other hubs were giving those finals. After each move another of them reported itself slow. The eight slowest windows are from those seconds.
- **Pairs came 105 ms after totals,** where the limit is 10. The join began only when the window was complete.
- **Collections took up to 130 ms** on a noisy node, and about 10 on a quiet one.
- **Gateways cost as much as nodes,** at 4.5% of a core each. That alone is over the aim for all.

**Faults.** One hub's node, a third of the gateways, all of us-west, and two holders were killed in turn, for 10 to 15 s. No totals took over 1 s, and one window's pairs took 1,091 ms. The gateways' death cost 545 ms.
A node served 4 to 17 s after its start. Owners were ready after 19, 32, 32, 39 and 75 s, where the aim is 15.

### The peak

36 nodes with default settings were offered 10 million events a second for 65 s, a fifth of them for one merchant. **They did not hold it:** 8.6 million a second were saved, and 36 million were shed.
Receipts took 223/23,904, those of other merchants 170/22,299, and 57% of pairs were missed. A million events cost 9.2 CPU s. No answer was wrong over 712 million events, whose check took 13 minutes on eight cores.
Some windows after the load's end went unchecked, since the subscribers had left while producers still sent their backlog. Nor could generators find out what became of 783 copies.

| Phase | Machines | First | Half | 90% | Last |
|---|---|---|---|---|---|
| A lane promises the window's end | 35 | 8/12 | 18/22 | 52/165 | 144/570 |
| A relay has all of its lanes | 18 | 112/183 | 256/480 | 531/2,921 | 2,159/15,683 |
| An owner's totals are computed | 18 | 383/734 | 518/2,942 | 2,307/15,810 | 8,762/38,199 |
| A subscriber has all totals | 6 | 712/3,639 | 830/5,174 | the last | 1,342/7,200 |
| It has all pairs | 6 | 1,030/6,279 | 1,110/7,278 | the last | 1,619/9,235 |

Hubs' nodes computed for 24% of their time, were in the kernel for 17%, waited for the host for 22%, and were idle for 37%. Three single threads were full all the same:
the hot partition's at 0.8 of a core, hubs' loops at 0.7, and the client's in each generator at 0.7 to 0.8. Collections took 100 to 290 ms while heaps grew from 1 GB to between 6 and 18.

## After the work on speed

**The question.** Do the changes that followed shorten the phases that they aimed at, on noisy machines, and do 36 nodes now hold the peak? Machines differ too much to compare with the runs above, so both builds run in turn on one set.

Old is the code above, and new is 44c594291. It has [threads in a partition](threads-in-a-partition.md), [one visit for an id](one-visit-for-an-id.md), pairs that are counted early, collections between windows' ends,
[sockets off the loop](the-nodes-loop.md), and [slow nodes that give up their lanes](noisy-hosts.md). They ran together, so these runs don't say what each gains. Both builds had `tcp_slow_start_after_idle=0`, which the runs above lacked, and 30 generators.

2 million a second, 70 windows each, so p99 is the worst window. Nothing was shed, and no answer was wrong.

| In the order of the runs | Old | New | Old | New |
|---|---|---|---|---|
| Hubs' cores waited for the host: mean, worst machine | 14%, 55% | 18%, 56% | 19%, 58% | 23%, 54% |
| Totals | 271/707 | 254/620 | 303/637 | 290/**836** |
| Pairs | 359/767 | 299/657 | 409/792 | 334/**911** |
| Receipts | 109/282 | 108/213 | 113/329 | 113/291 |
| Refused as `overloaded` | 0 | 0 | 0 | **15,573** |
| Pairs missed; stamped again | 1.7%; 1.4% | 1.7%; 0.7% | 1.8%; 1.3% | **2.9%**; 1.0% |
| CPU s per million; of that, gateways | 16.2; 8.8 | 15.7; 8.4 | 17.1; 9.0 | 16.2; 8.5 |
| The last lane is on its disk | 84/516 | 39/363 | 78/433 | 58/399 |
| Half of the owners have computed totals | 195/638 | 162/518 | 206/558 | 185/571 |
| The last owner has | 253/651 | 200/740 | 291/650 | 281/2,393 |
| The first subscriber has them; half of the subscribers | 198; 229 | 167; 210 | 216; 244 | 202; 238 |

In the first new run, hubs' nodes computed for 12% of their time, were in the kernel for 14%, waited for the host for 18%, and were idle for 56%. Gateways' shares were 5%, 6%, 8% and 82%.

- **The usual window is now 1.9 to 2.2 times the limit. Every aim is still missed, and the tail is no shorter.**
- **Pairs follow totals after 45 ms,** where they took 88 and 106.
- **The slowest lane is out of the way.** Four or five of 18 nodes had given up their lanes, and owners finished 21 to 33 ms sooner.
- **The last subscriber got about half of that gain.** Singapore's had its totals at 227 in the first new run, though the three owners there had them at 162 to 189, and us-west's at 167, with its owners at 132 to 143. One owner in each was on a slow machine, and now keeps its partitions. We did not measure whether that is the cause.
- **In the worst windows one lane was 360 to 400 ms late,** while half of the lanes were on time.

**Faults,** as above, on the new build alone: totals 277/839, pairs 323/909, receipts 112/441, and 3.0% of pairs missed. No totals took over 1 s, and one window's pairs took 1,021 ms. 3.8 million copies were refused as `overloaded`, and nothing was shed or wrong.
Three owners were ready 21, 23 and 36 s after their starts. The two on the slowest machines took 25 and 26 s even to answer a probe, and were not ready when we stopped looking, 69 and 24 s after their starts.
Each of those two closed one connection with `SSLProtocolException` while it started, which no run of the old build had shown. [Two races in moving sockets](the-nodes-loop.md) were mended afterwards. Neither is needed to explain it: [a dialer that gives up](the-nodes-loop.md#a-third-reading) causes the same line.

### The peak again

The new build alone, on 36 nodes, for 45 s. **It still does not hold,** though finals stay within about 2 s. 9.6 million a second were saved, and 8.9 million were shed.
Receipts took 219/21,561, those of other merchants 167/15,106, and 49% of pairs were missed. A million events cost 9.1 CPU s. No answer was wrong over 597 million events. The machines and the length were not those of the first peak.

| Phase | Machines | First | Half | 90% | Last |
|---|---|---|---|---|---|
| A lane promises the window's end | 31 | 7/10 | 18/22 | 35/141 | 141/515 |
| A relay has all of its lanes | 18 | 76/116 | 217/499 | 3,461/9,610 | 7,498/25,030 |
| An owner's totals are computed | 16 | 353/1,210 | 908/2,235 | 6,631/16,678 | 17,208/45,425 |
| A subscriber has all totals | 6 | 643/1,563 | 693/1,692 | the last | 846/1,943 |
| It has all pairs | 6 | 910/2,045 | 958/2,060 | the last | 1,243/2,113 |

Hubs' nodes computed for 28% of their time, were in the kernel for 20%, waited for the host for 16%, and were idle for 37%. No thread of a node was full any more: loops took at most 0.57 of a core, and partitions 0.42.
But 1.3 to 2 threads of a hub's node were waiting for a core on average, where it had been 0.4 to 0.7.

## What stands in the way

This is as of those runs. [The proof](the-proof.md#the-full-run) has later ones, in which the peak held.

| Gap | The measurement | What might close it |
|---|---|---|
| One late relay holds back its whole hub | At the peak, london-0 and singapore-0 relayed 4 and 9 s late at the median, and all their hubs' owners were 1.5 to 4 s late. Only us-west kept up | Owners [now leave such a relay](a-late-relay.md) when two hubs are late. That is only simulated |
| A window waits for every lane, and shared hosts stall some machine often | The slowest lane's sync takes 360 to 400 ms in the worst window, against 20 for half of the lanes | Fewer lanes with events, or machines with cores of their own. We had none of those |
| The way from owners to subscribers | 19 to 38 ms after the last owner of its own region, for a limit of 1 | [Traced](from-owner-to-subscriber.md): 10 ms on idle cores, half of it the owner's encoding |
| A gateway's wake-ups | 8.4 CPU s per million, of which 38% is the kernel and the C library | Larger batches from producers, at the cost of their stamps |
| The Java client has one thread | Those of Virginia's generators were at 0.8 of a core at the peak, with 5 to 8 million events waiting in each | More clients in a producer |
