# One visit for an id, and one look-up for a block's key

**The problem.** Six nodes at 2 million a second take over 3 CPU seconds for a million events. The aim is 0.6 times what 0.3.0 took, and the roofline is 0.27.
[The last attempt](runs-queues-and-digests.md) gained nothing. The largest items were the table of ids and the totals' keys, and each counts three times.

**The result.** The cluster takes 0.86 times the CPU, with the same formats and the same bytes for an id. With all other changes, and warm, it takes [0.89 times what 0.3.0 does](#against-030). **The aim is still missed by far.**

## The whole cluster

Six processes at 2 million a second of `everyday.json` with `horizon=10s`, seconds 30 to 48, in turn, all under async-profiler. The machine was an AMD EPYC with 32 cores, and ran nothing else.
Old is "Describe the threads of a busy partition". New has the first three changes below. Every run was right and sustained, and none refused an event for overload.

| In the order of the runs | Old | New | Old | New | Old | New |
|---|---|---|---|---|---|---|
| CPU s per million | 4.36 | 3.51 | 3.82 | 3.22 | 3.73 | 3.28 |
| Table of ids, ns for an event | 687 | 361 | 587 | 325 | 576 | 334 |
| Keys, totals and the tables' hashes, ns | 360 | 258 | 336 | 234 | 324 | 249 |
| Receipts; totals; pairs: p99, ms | 57; 87; 173 | 39; 69; 142 | 38; 82; 144 | 36; 68; 130 | 38; 58; 148 | 35; 58; 131 |
| Missed pairs, of 9.6 million | 17,773 | 7,776 | 6,206 | 4,967 | 6,689 | 4,261 |
| Largest process, MB | 1,856 | **2,267** | 2,166 | **2,290** | 2,284 | **2,358** |

The two stages explain about 350 ns, or 0.90. Untouched stages were up to 8% quicker too, which may be the emptier caches, or the host. Each new run's largest process was larger than its neighbour's.
The table takes the same bytes, and the old runs grew from one to the next as well, so we don't know whether that is real.

## Against 0.3.0

Old is 4a45fbc6. New is 242f19d7, with every other change up to it, so these runs don't say which change did what. They took turns on 32 cores that ran nothing else, without a profiler.
Each turn ran two cases of `bench/compare.py`, with one workload file and its usual seed. Every run was right and sustained, and none shed an event or refused one for overload. 0.3.0 does not report missed pairs. Times are in ms, as p50/p99.

| `warm`: six nodes, seconds 60 to 90 | Old | New | Old | New | Old | New |
|---|---|---|---|---|---|---|
| CPU s per million | 3.44 | 2.68 | 2.94 | 2.66 | 3.01 | 2.72 |
| Receipts | 18/40 | 16/32 | 18/65 | 17/34 | 20/119 | 17/33 |
| Totals | 47/86 | 33/48 | 37/99 | 36/51 | 39/233 | 35/61 |
| Pairs | 120/206 | 79/104 | 103/170 | 78/103 | 108/238 | 79/100 |
| Missed pairs, of 16 million | | 4,700 | | 2,612 | | 3,952 |
| Largest process, MB | 2,836 | **3,201** | 3,231 | **3,243** | 3,231 | 3,212 |
| Seconds that all cores together waited for the host | 23 | 1 | 1 | 1 | 2 | 1 |

**The CPU is 0.89 times by the medians, where 0.6 was the aim.** The host disturbed the first old run, and the two quiet pairs give 0.91 and 0.90. The waits cover a whole command, with its start and its check.

| `regions`: 48 nodes, seconds 10 to 30 | Old | New | Old | New | Old | New |
|---|---|---|---|---|---|---|
| CPU s per million | 37.6 | **40.6** | 35.8 | **38.6** | 36.8 | **39.3** |
| Receipts | 89/108 | 89/**111** | 89/107 | 89/108 | 89/108 | 89/109 |
| Totals | 193/201 | 193/**218** | 192/207 | 192/205 | 194/205 | 193/205 |
| Pairs | 237/245 | 234/**249** | 236/247 | 230/248 | 236/257 | 233/243 |
| Missed pairs, of 1.28 million | | 1,078 | | 349 | | 543 |
| Largest process, MB | 1,754 | 1,768 | 1,753 | 1,777 | 1,751 | 1,772 |
| Messages for each node and second | 506 | **543** | 507 | **543** | 506 | **544** |
| Seconds that all cores together waited for the host | 1 | 7 | 1 | 1 | 2 | 1 |

**Here the new version takes 7 to 8% more CPU in every pair**, and answers as soon. It also sends 7% more messages, which may be the cause. We took no profile, and so short a run includes compiling.

## What each change gains

The machine was busy from here on. So the variants ran at once on **one core**, and each was timed by its thread's CPU. Unchanged stages then mostly agreed within 5%. On different cores they differed by 25%.

| Change | Gain by itself, on one owner |
|---|---|
| 1. Buckets of 14 slots in a ring, added to in batches | The table alone: 0.85 times |
| 2. No look before the add, while repeats are rare | Taking events in: from 209, 222 and 211 ns to 187, 194 and 192 |
| 3. A key is hashed and found once for each block that lists it | None with keys of up to 7 bytes in a warm cache, and 356 to 309 ns with `padding=30`. In the cluster about 30 ns, as the table above shows |
| 4. A key's totals lie beside its first bytes | Within the noise alone. In six nodes on five cores, about 5 ns in each of two pairs |

**Why two visits were dear.** The table took 90 ns alone, and 190 in the cluster. There, adding an id waited for memory again, although the look had just fetched its bucket.
Our guess is the TLB, since the keys' look-ups came between. Now a copy is added and counted at once, and a repeat is taken back. At 1.2% resends that hardly paid any more, so after a round with over one repeat in 64, the next 16 look first.

**Why a ring.** Over a quarter of new ids found their bucket full, and swept it. Now the oldest slot has nearly always expired. The tenth that need more are gathered, so that their waits overlap.

`IdTableBenchmark`, ns for an id in each period of 20 s, old and then new. Bytes for an id were within 2% in all.

| Arguments | Growing | Later periods |
|---|---|---|
| `300 150000 150000 150000` | 85, 71 | 80, 57; 85, 56 |
| The same with `0`: no room for large steps | 130, 116 | 91, 72; 83, 59 |
| `300 30000 30000 300000 300000 30000`: the rate jumps, and falls | 92, 87 | 85, 60; 131, 110; 101, 78; 91, **93** |
| The same with `0` | 145, 131 | 96, 77; 131, 108; 109, 84; 94, **104** |

So it is slower only while it shrinks, at a tenth of the load. `OwnerBenchmark seconds=18 rate=150000` gives all of an owner's ns on three cores, before a partition had threads and with all four changes:

| | Old | New | Median ratio |
|---|---|---|---|
| Text ids | 361, 377, 366 | 296, 302, 298 | 0.81 |
| `ids=uuid` | 388, 422, 439 | 325, 332, 343 | 0.79 |
| `padding=30` | 562, 509, 521 | 450, 416, 449 | 0.82 |
| `run=1` | 541, 542, 529 | 440, 446, 462 | 0.82 |
| `resends=0.3` | 743, 586, 560 | 624, 513, 508 | 0.88 |
| `match_device=true` | 473, 471, 459 | 392, 383, 378 | 0.82 |
| `keys=1` | 284, 291, 284 | 214, 216, 210 | 0.74 |

Owners are about half of a cluster's cost, so none of these comes near the 0.75 that was wanted for the whole. Their cases `warm-*` were not run. TLS added about 250 ns in one profile, and is unchanged.

## What did not help

These were sketches, and are not committed.

| Idea | Measured |
|---|---|
| Fetch a bucket's checks first, and then only the slot that is needed | 100 to 113 ns, against 89 to 101 for all three lines at once. One word took 26 ns, and three lines 28 |
| Sort by age at each rebuild, to keep the rings in order | Growing without room took 188 ns, against the old 134. Now a ring mends itself by swaps |
| 32 or 64 tables in place of 512, to spare the misses on their headers | About 10 ns less fetching on each owner in the cluster, and 5 more rebuilding |
| The JVM's own limits for inlining and loops | No change on one core. Our first try, on separate cores, seemed to show 14% |
| A loop of its own for the digests' hash of equal ids | 3 to 6 ns, for a second copy of the rule |
| Shorter loops that fetch a repeat's match | 2% of taking in 30% resends |

**Wrong guess.** That a better bucket would be most of the gain. Our first was slower than the old one, at 103 ns against 88, until its rare cases were gathered.

## A second reading

It covered the first two changes: the buckets' bits, and each order of two copies in one round. It found no fault. Six real nodes then took 1.4 million events with 1% resends up to 9 s late, two kills and a pause, and the audit matched.
It did not try spilled ids on real processes, or a folder of 0.3.0.

A later one covered the two changes to keys, and found no fault: listed and unlisted blocks in turn, and the carries of cells and edges.
Six real nodes took a million events with long keys, `match_device`, own stamps, 5% resends and a kill, and the audit matched. Sums beyond 64 bits were left to the unit tests.

## What stands in the way

The last run's account, in ns for an event on all nodes together:

| Owners | | Saving and moving | | The JVM | |
|---|---|---|---|---|---|
| Table of ids | 334 | Nodes' loops | 322 | Compilers | 312 |
| Keys and totals | 210 | Ingest and blocks | 241 | Collector | 124 |
| Join | 202 | Journal; chunks | 180; 57 | | |
| Archives | 158 | Sockets; wake-ups | 127; 103 | | |
| Hashes for digests; for tables | 125; 39 | Other workers | 82 | | |
| Decoding; pages | 106; 75 | SHA-256 | 38 | | |
| Finals; readers; the rest | 86; 99; 129 | | | | |

The aim needs about 1,000 ns more. All of these together come to under half of that. They are estimates from profiles, and none was built.

- **Pages as the blocks that came: about 110, and not 325.** Hashing needs each id's bytes, so decoding stays. Only the copy to a page (30) and the archive's encoding (80) would go. The rest of an archive's cost is its finals and its disk, which would get more bytes.
- **New digests: 125.** Without a secret the hash could be made cheap for new clusters, by a setting. But both hashes would stay for ever, and a second change would be needed for [the secret](runs-queues-and-digests.md#a-secret-for-digests-not-built).
  Carrying the old hash from ingest saves nothing: its 8 bytes cost about 80 ns in lanes and sockets.
- **One aligned line for an id: about 60.** A loop in C took 13 ns for a line, and 23 for three. Java's took 28, and 24 in one array.
- **The journal's second sync: about 60.** It is what tells damage from a torn write.
- **Compilers** are no cost of an event. In a log of one node, 158 methods were optimized in seconds 40 to 50, and 60 in seconds 90 to 100. Almost none was compiled twice.
