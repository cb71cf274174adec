# The join by runs, queues of ids, and a secret for digests

**The problem.** Six nodes take about 3 CPU seconds for a million events, and the aim is 0.6 times what 0.3.0 took. Four prototypes had given about 0.75 together: a join by runs, a second parser at ingest,
one hash for ids and digests, and a table of ids in queues. Each had a flaw that kept it out of the product.

**The result.** Only the join was kept, with a change for long keys. It takes about 50 ns off an event, which is under 2% and does not show in the cluster's total. **The aim is missed by far.**
`bench/compare.py 4a45fbc6 HEAD --case warm` times it, and the cases `warm-*` do so for other kinds of events. None of those has been run.

## The whole cluster

Six processes at 2 million a second of `everyday.json` with `horizon=10s`, seconds 35 to 55, in turn, all under async-profiler. The machine had 32 cores and ran nothing else, but its host was busy at first.
Every finished run was right and sustained. The first run of the old build did not finish in its 110 s, while the cores waited 912 s for the host.

| In the order of the runs | New | Old | New | Old | New |
|---|---|---|---|---|---|
| The cores' wait for the host, s | 406 | 178 | 264 | 92 | 2 |
| CPU for an event, ns | 3,565 | 3,410 | 3,501 | 2,911 | 2,902 |
| The join, ns | 188 | 240 | 192 | 224 | 175 |
| The join's share, % | 5.3 | 7.0 | 5.5 | 7.7 | 6.0 |
| Receipts; totals; pairs: p99, ms | 64; 85; 194 | 46; 99; 179 | 61; 74; 209 | 30; 56; 126 | 34; 63; 156 |
| Resident memory, MB | 2,190 | 2,284 | 2,260 | 2,409 | 2,321 |

Receipts and pairs were slower in each new run than in the old one beside it. We put that down to the host, but these runs don't prove it.

The last run's account, in ns for an event on all nodes together:

| Owners | | Saving and moving | | The JVM | |
|---|---|---|---|---|---|
| Table of ids | 532 | Nodes' loops | 312 | Compilers | 227 |
| Keys and totals | 233 | Lanes' disk | 196 | Collector | 76 |
| Join | 175 | Ingest | 124 | | |
| Archives | 164 | Sockets; wake-ups | 94; 48 | | |
| Hashes for digests; for tables | 125; 48 | Other workers | 76 | | |
| Decoding; pages | 96; 65 | SHA-256 | 47 | | |
| Finals; readers; the rest | 71; 96; 93 | | | | |

Nothing in the nodes' loops takes over 15 ns by itself. The largest single item is the wait for the buckets of ids, about 390 ns in the first run.

All figures below are from a machine that others loaded to between 45 and 250. They are a thread's CPU time, with the variants side by side or in turn. Unchanged code differed by up to 25% between neighbours.

## The join

A page notes where its runs of one stamp and kind start, while it is in the cache. The join reads one stamp for each run, and then works in flat loops, in which each event names its run.
Neighbours with one key become one entry in the same loops, so the separate way for hot keys is gone. With `match_device`, a page's groups are looked for together, so their waits overlap.

`OwnerBenchmark seconds=24 rate=150000`, the join's ns on one owner, as old and new:

| | A loop for each run | The same, without empty runs or a division | Flat loops (kept) |
|---|---|---|---|
| Runs of 125 | 49, 39 | 65, 44 | 60, 58 |
| Runs of 3 | | 132, **175** | 136, 141 |
| Runs of 1 | 155, **182** | 164, 170 | 153, **180** |
| One key | 33, 33 | | |
| `match_device` | 276, 156 | | 266, 154; 283, 162 |

The first is "Join a page by its runs of one stamp". It mispredicts three ends of loops for each run, which large fleets would pay. **What was kept is still slower where each event has its own stamp,** by about 27 ns on each owner.

**Long keys.** A key of over 15 bytes was always looked for alone. Now the rest of its bytes is fetched with its neighbours'. With `padding=30`, taking events in cost 353, 409 and 354 ns, against 409, 440 and 460.
Unchanged stages were up to 13% quicker in the same runs, so the gain is between 0 and 12%.

A second reading sent the same 70,000 stamped events to one node of 0.3.0 and one of this code, with runs of 1 to 1,500, repeats, and keys and devices that differ only after 15 bytes.
It did so three times: with `match_device` on and off under `memory_mb = 1`, and on with the default. All 450 results were equal, digests included.

## The table of ids: no change

The roofline is one cache line for an id: 15 ns when reads overlap, and 33 for the three lines that the table fetches. The table takes about 100 on that machine.
We timed it alone, with 6 to 10 million live ids in batches of 512, once ids expired.

| Design | ns, as a share of today's | Bytes for an id |
|---|---|---|
| Today's | 1 | 17.6 |
| The head in the bucket's middle, and further lines fetched only for ids that need them | 1.13 to 1.19 | the same |
| The arrays' lengths kept apart | 0.94 to 0.97 | the same |
| With that, a sweep in place of a rebuild | 0.97 to 0.99 | the same |
| Each bucket a queue, which pushes live ids on to the next | 0.98 to 1.05 | the same |
| With that, overflows gathered, and one visit in place of two | 0.93 to 0.99 | the same |
| Today's, with more room | 0.86 to 0.93 | 21.6 |
| The prototype: queues in front of today's table, in aligned slabs | 0.56 to 0.67 | 21.6 |
| The same, in less room | 0.68 to 0.76 | 17.3 |
| The same, in ordinary arrays | 0.80 to 0.87 | 17.3 |

While the table grew, none was clearly quicker at equal memory. The queues in one table are in "Keep each bucket of ids as a queue", which was taken back. It was only timed, and never ran on a cluster.

**Wrong guesses.** That fewer lines would be quicker: the passes that choose them cost more than they save. And that the queue was the prototype's gain. About a quarter of that is more memory, and a quarter or more is alignment.
Alignment needs arrays that G1 never moves, and their unused parts are in no budget. Two tables in ordinary arrays would gain about 60 to 100 ns of an event, but the prototype lost when memory was short, and we did not mend that.

## Ingest: no change

Reading, judging and adding a row took about 105 ns alone: 21 to read, 17 to judge, 11 for the key's hash, 6 to copy it, and 38 to spell the id.

| Without a second copy of any rule | Gain |
|---|---|
| Judge each row, and then fill each column in a loop of its own | 4 to 6 ns in one series, and none in the next |
| Smaller methods, or named ones always inlined | Within the noise |
| The JVM's own limits for inlining | 20 ns, but [they cost more in compiling](after-the-columns.md) |

So we think that the second parser gains by leaving rules out. These were sketches in a benchmark, and are not committed.

A search of a filter's ranges without a branch ("Find a hash among ranges without a branch") showed no gain in the cluster's profile, and was taken back.

## A secret for digests: not built

One hash under a cluster's secret would save the 125 ns for digests. It was left out for lack of time. Reading the code showed what it needs:

- **An agreed change that every cluster makes by itself,** with its first window `ACTIVATION_DELAY_MICROS` after its time, so that no owner passes that window without knowing it.
- **Another way for the secret than the layout's.** Accepted changes go to every client, and lanes' entries go to auditors under a hash chain, so they can't be blanked.
- **A rule for `import`,** which promises the digests of the cluster that wrote the records. An export would have to carry the secret.
- **Both hashes on a page at the switch,** since a window's pairs use its neighbours' signals. A running owner's table also keeps its old hash, so it gains in full only after a restart.
- **A stronger hash, or no claim against forgery.** Readers see digests, and komihash is not made to hide its seed. Today a leak would tell nothing of the tables' seeds.

So [a digest is still a checksum](bugs/digest-forgeable.md). Pages as the blocks that came were not begun either. Decoding, pages and archives are 325 ns together.
