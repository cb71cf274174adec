# Where the CPU goes

**Problem.** At 6 nodes and 2 million events a second the first whole version took 4.1 CPU seconds
per million events. Three owners' computing was supposed to cost 0.6 (the starting design's figure,
not our own). Time to final was already within 30 ms of what the clocks allow.

## The first profile

`./tidemark bench workloads/steady.json --nodes 6 --rate 2000000`, with each thread's time read from
`/proc` over 10 s, on a 32-core virtual machine (commit 785b3fc, the middle of three runs):

| threads | cores in user code | in the kernel | per million events |
|---|---|---|---|
| owners' loops: ids, totals, pages | 3.47 | 0.26 | 1.87 |
| workers: counting pairs, writing, syncing | 0.89 | 0.88 | 0.89 |
| nodes' loops: ingest, lanes, feeds | 0.88 | 0.83 | 0.86 |
| the optimising compiler | 0.50 | 0.01 | 0.26 |
| the collector | 0.20 | 0.01 | 0.11 |

Two things stood out in async-profiler.

**An owner mostly waits for memory.** It takes 275 to 420 ns for an event and 90 to 140 to count its
pairs (`OwnerBenchmark`, on a busy machine). The largest part, about 100 ns, is the one look into the
table of ids: 60 seconds of them are 225 MB for each partition, and no cache holds that. Then come
the key's totals, about 45 ns. Both are already read in batches, so that misses overlap.

**Much of the rest is paid by the tick, not by the event.** At a tenth of the rate the cluster still
used 3.5 cores. On a virtual machine a small message costs about 30 µs, and a sync or a wake-up tens
more; we had planned with 7.

## What we tried

| change | outcome |
|---|---|
| Entries every 20 ms on a fast network and not 4; feeds every 20 ms and not 10; owners woken every 20 ms and not 4 | Kept. With entries at 12 ms, messages fell from 1,460 to 610 a node a second. A window's end is still sent at once. The median receipt is about 10 ms later. |
| Not gathering in the last 40 ms of a window | Kept. Gathering had moved the median time to final from 210 to 222 ms, as the last batch was computed while finals waited. |
| The archive written as pages fill, not when the window ends | Kept. All 24 partitions wrote 8 MB at the same instant, and the lanes' syncs queued behind them: receipts' p99 was about 72 ms, and 42 after. |
| The far follower gets entries in batches every 50 ms | **Dropped.** It would save a third of the syncs, but two fault tests failed: with one disk stuck, receipts took up to 184 ms and not one round trip. That slack is what a third copy is for. |
| ZGC and not G1 | **Dropped.** One run each: 7.8 CPU s per million against 4.8, 5.2 GB against 2.6, and a stall of seconds while it faulted in new memory. |
| 128 or 64 id tables and not 512, for fewer TLB misses | **Dropped.** No gain above the noise, and the longest pause grew from 2 to 4.5 ms. |
| Less inlining | Kept. Six nodes spent 40 s in the compiler in their first 30 s, and 32 s with the tightest limits that we tried. |
| Parsing without a branch on the event's kind; checking names eight bytes at a time | Kept, but not timed apart from the rest. |

**Pauses.** The slowest window of a run was nearly always a collection. The log showed 20 MB copied in
50 ms: the time went on the machine's first touch of each page, inside the pause. `bench` now starts
nodes with the heap that the workload will need already touched, as a server would be. That first made
it worse, with pauses of up to 332 ms, because the heap still grew, and now touched all that it grew
by. With growth held back, a 60 s run at 2 million a second had no pause over 35 ms. Making the id
tables too large for the collector to copy halved the long pauses, but left one of 426 ms, and was dropped.

[earlier-benchmarks.md](earlier-benchmarks.md) has what they come to together.

**Wrong guesses.** That the consensus library would cost CPU: lanes on MicroRaft and on our own log
were the same, at 4.06, 4.08 and 5.45 against 4.00, 4.05 and 4.22 (timed alternately; the 5.45 was a
fresh machine's first run). And that a machine's first run is like the others: the guest's first
touch of each page cost up to 2 more cores in the kernel.

## The second round

We were then at 0.603 times the peer's CPU, and the profile was flat: no method had over 4% of it.

| change | outcome |
|---|---|
| Packed ids and direct writes | Kept: see [bytes per event](bytes-per-event.md). |
| An owner parses a batch once, into columns, and copies and tallies each stretch that shares a stamp in one go. A key's row has 32 bytes that every event changes, and not 64. | Kept. `OwnerBenchmark 250000 125 100 0`, side by side on a busy machine, twice: 223–277 ns to take an event, against 257–324. Ids were packed in the new one too. |
| Reading the id table's second cache line only if the first looks crowded | **Dropped.** 248–350 ns against 248–392: no gain above the noise. |
| Compiling later (thresholds 13 to 20 times as high) | **Dropped.** The compilers fell from 0.7 cores to 0.2, but the nodes' loops rose from 0.67 to 1.11. |
| Compiling sooner (thresholds a twentieth) | Kept, where a process has four cores. Code that runs once a tick needed minutes to reach the usual thresholds. From about the 10th second of the load, the compilers took 0.36 and 0.39 cores, against 0.56 on another machine. **That mostly moves work into the warm-up**; a node that has run for an hour gains nothing. |
| No speculation, so that nothing is compiled twice | **Dropped.** The owners' loops took 2.23 cores against 1.68 and 1.80. |

Where it goes now, in a run with thresholds an eighth of the usual (2.16 CPU s per million; its twin had 2.31):

| threads | cores in user code | in the kernel | per million events |
|---|---|---|---|
| owners' loops | 1.68 | 0.07 | 0.88 |
| workers | 0.80 | 0.27 | 0.54 |
| nodes' loops | 0.60 | 0.30 | 0.45 |
| the compilers | 0.41 | 0.01 | 0.21 |
| the collector | 0.10 | 0.01 | 0.06 |

On this machine a cache line costs 11 ns even when misses overlap perfectly, and over 200 when one must wait
for another (a loop in C, over 256 MB). Each event needs several, in each of three owners.
On a host that others kept busy, the same code took 2.7 to 3.05: compare only runs that lie side by side.

**Not tried.** Id slots of 32 bits: beside a locator they leave so few bits of fingerprint that false
matches would go to the disk all the time. Class data and profiles saved ahead of time, which need a
training run in every build.
