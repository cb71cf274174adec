# What three CPU seconds for a million events are spent on

## The problem

Six nodes with three holders took 3.2 to 3.6 CPU s per million events of `everyday.json` at 2,000,000 a second. The aim was 1.4, a skeleton takes 0.92, and the roofline is 0.27.
[The last attempt](after-the-columns.md) ended without knowing where its gains had gone. **This one accounts for the time, and saves a tenth of the bytes. An owner by itself got a tenth cheaper, but [the whole cluster](#the-whole-on-a-quiet-machine) costs what 926ea8bf did.**

## The account

f2fa4ee2, one run on 32 cores that others loaded to between 40 and 80. `bench` reported 3.52, which is the six processes' CPU without the generator's.
`bench/probes/threads.py` shows the threads, and async-profiler the work, over seconds 34 to 51. The profile adds up to 3,340 ns an event.

| Threads | ns | Work, ns |
|---|---|---|
| Owners' loops | 1,340 | table of ids 515, keys and totals 240, hashes for digests 140, hashes for tables 97, answering readers 80, decoding 66, copying to pages 43 |
| Workers | 740 | join 240, archives 200, journal with both syncs 115, SHA-256 60, chunks 43 |
| Nodes' loops | 700 | ingest 230, the kernel's sockets about 110, and the rest on replication, feeds and timers |
| Compilers | 285 | 1.9 cores in seconds 10 to 20, and 0.6 in seconds 40 to 50 |
| Collector | 260 | copying 124, marking 61 |

The kernel has 320 of these ns. Threads are switched in about 17,000 times a second, there are about 400 page faults, and nothing spins.

**Wrong guess:** that much of it was hidden overhead, since the cost falls at higher rates. Only the compilers and the loops' timers are fixed. Over half is the plain work of three owners, each 590 ns.

## What each change gains

Owners' figures are from `OwnerBenchmark seconds=60`, with the variants running side by side under a profiler. One owner took from 390 to 590 ns there, depending on the machine's load, so each row gives its own base.

| Change | Gain by itself | Kept |
|---|---|---|
| Ids in buckets (83a5a4cb) | The table took 78 ns in place of 117, and 114 in place of 171 under more load. That is **10% of an owner** both times | yes |
| A block lists its repeated keys once (677a1d64) | Bytes for each event: written **187 to 167**, between nodes **104 to 90**, at rest 122 to 111. Decoding takes 2 to 9 ns longer. Ingest's extra hash was not timed apart | yes |
| Short names are hashed without checks for the array's end (74533fed) | 10 to 17 ns of about 500 | yes |
| No search for set-aside entries at each report | 0.4% of a node at 5,000 events a second, by the profile before it | yes |
| Special loops for totals, and for writing ids of one length (4b05f6ee) | 6 ns of 490 | no |
| Each of a block's keys is hashed and looked up once (d408bce4) | 2 ns of 524. Passing the row on costs what the look-up did: the repeated keys are in the cache anyway | no |

### Ids in buckets

Linear probing, at 55 to 80% full, read two or three cache lines for a new id, in a loop whose end follows no pattern. Expired slots went only when their table was rebuilt, about twice in an id's life.
Now one word of a bucket has the checks of its seven slots, and overflow bits. A full bucket empties its expired slots. While a table is young and memory is plentiful, it grows up to four times in a step.

The roofline is one cache line, about 12 ns when reads overlap. **We guessed that neighbouring lines come free. They don't:** reading the heads took 18 ns, with the bucket's other line 22, and with the next bucket 38.
The JVM moves arrays and does not align them, so most buckets lie in two lines.

| Also tried | Outcome |
|---|---|
| Batches of 250 or 125 events, so that all stays in the first cache | No change, and 3% slower |
| Tables 45% full after a rebuild, and not 58% | 10 ns less, for 26% more memory |
| The JVM's own limits for inlining and for passes over loops | No gain |

## Compiling

Java 25 can save a run's classes and profiles (`-XX:AOTCache`). We trained one on 40 s of `bench`, and gave it to one of two processes in a cluster at 200,000 events a second.

| Both compilers, cores in seconds | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 |
|---|---|---|---|---|
| Without | 0.62 | 0.20 | 0.13 | 0.09 |
| With the cache | 0.70 | 0.18 | 0.05 | 0.02 |

The same methods are compiled, a little sooner. That does not pay for 65 MB and a loaded cluster in every build, so it was left out. A cache with machine code would.

## The whole, on a quiet machine

`bench/probes/threads.py ./tidemark bench workloads/everyday.json --nodes 6`, three runs each in turn, on 32 cores of an AMD EPYC. All figures above are from an Intel Xeon. Every answer was right.
The new side is e3543cc7 as it was before a rebase, so it has other changes too, to the join and the collector's flags among them.

| | 926ea8bf | Now |
|---|---|---|
| CPU s per million | 4.15, 3.29, 3.23 | 3.37, 3.33, 3.03: **1.01 times the median** |
| Cores in seconds 40 to 50: owners' loops | 2.06 to 2.25 | **2.42 to 2.82** |
| workers | 1.32 to 1.40 | 1.37 to 1.58 |
| nodes' loops | 1.10 to 1.22 | 1.27 to 1.43 |
| Both compilers, cores in the first ten seconds | 13.3 to 15.1 | 2.9 to 3.1 |
| Runs that were sustained | none | all |
| Receipts, p99, ms | 2,329 to 3,760 | 34 to 36 |
| Totals, p50; p99, ms | 32 to 263; 382 to 992 | 34 to 46; 52 to 70 |

**The owners' loops cost a fifth to a third more than those that took rows,** even with the buckets, and we do not know why. This run does not show whether the buckets gain or lose on that processor,
since their parent was not timed there. We repeated the last attempt's mistake, and tuned by a benchmark of one owner on a busy machine. The next step is a profile of both commits' owners on a quiet one.

## What is left

No step of an owner is above a tenth of it, except the ids. Halving the rest needs the skeleton's design, in which events stay in the fixed-width columns that they arrived in, and a digest needs no second hash.
That changes stored digests, and every reader of pages. Even with the skeleton's owners, at 152 ns each, this profile would add up to 2.0.
