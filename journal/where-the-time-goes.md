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
