# Long stalls, long runs and memory

**Superseded in part** by [owner-on-columns.md](owner-on-columns.md), which has today's table of ids, pages and ways out of memory.

All on real processes, one run each unless it says otherwise, on 3 to 16 cores of a machine whose load
average was 30 to 110.

## A ten-minute stall

```sh
TIDEMARK_JAVA_OPTS=-Xmx768m ./tidemark bench workloads/stall.json --set memory_mb=128
```

12 nodes on 8 cores take 100,000 events/s for 760 s, with the default horizon and no `keep`. `virginia-0`
and `us-west-0` are dead from 30 s to 630 s. We also gave `-Xms768m`. Both runs saved all 75.8 million
events, and all 11.9 million results were right.

| | before | after (c6767e7) |
|---|---|---|
| finals had caught up after | 130 s | 85 s: 7 times as fast as the backlog grew |
| the lowest intake over 5 s | 41,000/s | 98,900/s |
| the slowest receipt | 11.2 s | 0.95 s |
| copies refused as `overloaded`, and resent | 5.9 million | 26,000 |
| full collections | 24, with up to 743 MB left | none |
| resident, in the stall / in the catch-up | 919 / 1,482 MB | 812 / 1,674 MB |

Other work shared the cores, and more of it in the first catch-up, so the times flatter the fix. What is resident beyond the heap in a catch-up is mostly mapped spill files.

**The first run passed, but its heaps were all but full.** Histograms of a shorter repeat showed about 100
open windows to a partition, and 290 MB of pages on a budget of 128. Whenever an owner had room for a moment, it
let its feeds run up to the present, and some 126 MB were on their way before it could say stop. Now
only a stuck frontier earns that lead, and what may be on the way is a share of the budget. The first
change alone left the two restarted nodes at the limit.

An earlier version shed a million events here. `OverloadDetector` judged each 400 ms by itself, and a catch-up goes in
fits and starts; now ground that was gained excuses a pause. In a run at 80,000 events/s that we probed by hand,
`held_back_by` named the two at every look, and the newest window's provisional results held all its events.

## Twenty minutes, 100 million merchants

```sh
./tidemark bench workloads/long-run.json --set keep=30s
```

6 nodes take 100,000 events/s. All 46.8 million results were right in both runs.

| the largest process, MB resident, in minute | 0 | 1 | 2 | 3 | 6 | 10 | 12 | 15 | 19 |
|---|---|---|---|---|---|---|---|---|---|
| before | 499 | 703 | 825 | 927 | 987 | 1,052 | 1,305 | 1,309 | 1,354 |
| with the flags of 2d2f560 | 460 | 575 | 609 | 667 | 669 | 669 | 708 | 708 | 708 |

The median window took 215 ms in minute 3 and 220 in minute 19. The step in minute 11 is one node
touching the rest of a heap that it had had since its first minute.

**The cause** was in the collector's log. Native memory was 137 MB, and mapped files 26. Each node promoted 1.3 to
3.2 MB a second, nearly all of it the lanes' cache of recent entries: with a cache of 1 MB and not 32, it was 0.2 to 0.4.
That garbage crept through a 1 GB heap that had never been touched. After three markings G1 learned that it could wait
until the heap was 90% full, and then it could grow the heap for being full.

**The fix** is in `JvmFlags`: start at 384 MB, mark at a fixed 55%, and grow for live data but not for slow pauses.
A smaller cache would only have made the same climb longer. With `GCTimeRatio=4`, pauses that touched new
memory doubled the heap in the first minute, which gave them more new memory to touch.

It costs nothing at a high rate. `steady.json --nodes 6 --rate 800000 --seconds 40`, on 8 cores, alternately, with
heaps not touched in advance, as under `up`. Where `bench` does touch them, its flags are as they were.

| | totals p99 | CPU s per million | all pauses, s | peak resident, MB |
|---|---|---|---|---|
| before | 307, 416, 360 | 5.40, 5.82, 5.11 | 18.9, 20.2, 15.9 | 2,076, 2,222, 2,129 |
| after | 309, 275, 291 | 5.09, 5.31, 5.12 | 12.4, 9.6, 10.0 | 1,078, 1,206, 1,117 |

In an earlier run of the same load, in parts, one node was killed and started again four times:

| | early | late |
|---|---|---|
| Live heap of one node, after a full collection | 143 MB at 2 min, 156 MB at 5 | 134 MB at 17 min, 126 MB at 20 |
| Disk, all nodes | 2.9 to 3.3 GB from minute 3 | 2.9 to 3.3 GB |
| From `start` to ready | 14.7 s and 17.7 s; 9 and 11 CPU s | 6.9 s and 6.5 s; 7 CPU s |

The first such run, and the first stall, failed their check. The fault was in `bench`: see [bugs.md](bugs.md).

## A hot merchant on a quarter of the memory

`bench workloads/hot-merchant.json --nodes 6 --rate 1000000`. Both runs were right and sustained.

| | largest live heap at 57 s | totals p99 | CPU s per million | peak resident |
|---|---|---|---|---|
| default budget | 821 MB | 401 ms | 4.6 | 2.8 GB |
| `--set memory_mb=205` | 381 MB | 419 ms | 5.7 | 2.7 GB |

The budget bounds the owner's share of the heap. It does not bound the process: spilled tables are
mapped files, and the collector keeps what it has grown to.

## Pages of a hot merchant's pairs

A page used to decode and count the 220 ms of signals that its authorizations could reach. On
`hot-merchant.json --nodes 12 --rate 2000000`, on 16 cores, the median was 39 ms, and 4 of 181 pages took 106 to 172.

But a page needs no counts, and on a hot key one authorization fills it. `PairPager` now finds that one, then its first
signals, and reads only the pages of events whose bounds allow them. It joins only where pairs are sparse.

We had 8 cores for this, so we kept the key's 600,000 events/s and cut the rest to 200,000: `hot-merchant.json` for 45 s
with a `rate` of 800,000, a `share` of 0.75 and 400,000 merchants. From second 20, this asks each node in turn for 115 pages.
They are first, middle and last pages of 1,000, the other grades, one authorization's, and pages of 10,000,
in windows 1, 2 and 6 s old. A status call took 4 to 5 ms meanwhile.

```sh
java -cp "$(echo target/dist/*)/*" bench/probes/HotPages.java PORT NODES 23
```

| 6 nodes | median | the slowest of the nodes' first pages | the slowest | over 100 ms | others' totals p99 |
|---|---|---|---|---|---|
| before (e09c201) | 34, 35, 35 | 134, 153, 113 | 164, 942, 170 | 14 of 345 | 125, 805, 209 |
| `PairPager` | 18, 17, 21 | 65, 118, 105 | 320, 118, 107 | 6 of 345 | not noted, 140, 126 |
| and `PairListWarmUp` (d4fa928) | 15, 16, 17 | 41, 50, 44 | 87, 77, 105 | 1 of 345, a page of 10,000 | 125, 130, 128 |
| the same, 12 nodes, one run | 20 | 109 | 131 | 2 of 115 | 185 |
| the same, 6 nodes, `match_device` | 56 | 146 | 262 | 20 of 115 | not noted |

**Wrong guess:** that less work would be enough. A first page that read nothing still took up to 118 ms, so each
process now lists some made-up pairs 5 s after it starts, unless the machine runs over 16 of them.

**What is left.** A few pages still pass 100 ms on these crowded cores. In one run of the full workload on 32 cores
(12 nodes, f8f8e20) none of 115 did: the median was 16 ms and the slowest 92. With
`match_device` a page spans hundreds of authorizations, so it still joins, and misses the bar. `authorization=ID` in
a window older than two horizons reads that whole window.

## Stuck clients

At 200,000 events/s on 6 nodes, 60 subscribers to all provisional results stopped reading, and 60
uploads sent a byte a second. From 5 s after they came, windows took 204 to 210 ms, as they had before.
Their arrival was not free: one window took 690 ms, and 24,000 copies were refused as `overloaded` and
resent. In a run where they came while the JVMs were still cold, a window took 1.3 s.
