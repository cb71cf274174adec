# Collections between the windows' ends

How does a collector's pause stay out of the finals' way?

## The problem

On 18 machines of eight cores, at 2 million events a second, a hub's node collected about every two seconds. Its median pause was 10 to 46 ms, depending on how much its host took away, and the longest 55 to 350.
A final waits for all 18 homes, and then for all three nodes of a hub. So by chance about one window in four had a pause somewhere on its way. That share is computed, and not measured.

## The options

| Option | Verdict |
|---|---|
| ZGC | On one machine with 1 million events a second it had no pause, and p99 was 469 ms against 746. It took 10% more CPU there, and [60% more before](where-the-cpu-goes.md). One run each |
| A young generation of 1.5 GB | **Worse.** While ids pile up, a third of it survives, into memory that was never touched. Pauses took 414 ms at the median |
| A first heap of several GB, touched at the start | Not built. A new machine took 2.7 s for each GB. A node can't tell whether it has the machine to itself, and half of the nodes need only 100 MB |
| `System.gc()` at a quiet moment, made concurrent | Not built. Each call starts a marking, and G1 then never gets to its mixed collections |
| **Fill eden with garbage, if it would not last** | Chosen |

`TimelyCollections` looks 350 ms before each window's end. If eden has less room than 0.9 s of the recent allocation, it fills the rest, and G1 collects at once.
At worst that doubles the number of collections, and zeroes as many bytes again as the program allocates. It does nothing if even an empty eden would not last.

In one process with six nodes and 300,000 events a second, 21 of the last 22 young pauses ended between 670 and 730 ms into a window. Markings ended by 900.

## On one machine

An idle machine of 32 cores ran `gateways.json` with `--wan`: 400 gateways, 18 nodes and 1 million events a second, without TLS. The load rose over 14 s, and 24 windows count, so p99 is the worst.
Old and new took turns, and both logged each phase. The new one also had [early pairs](pairs-before-the-end.md), [prompt finals](finals-behind-a-backlog.md) and gateways' huge pages. These were not timed apart, but the first two columns of figures belong to one change each.

| | All pauses, s; of that, within 300 ms after an end | The join after the frontier, median ms | Totals | Pairs | Receipts | Stamped again, % | Pairs missed, % | CPU s per million | The host kept cores waiting, s |
|---|---|---|---|---|---|---|---|---|---|
| Old | 13.3; 5.2 | 72 | 320/496 | 436/606 | 132/1,734 | 0.24 | 3.3 | 16.1 | 188 |
| | 2.8; 1.2 | 45 | 196/237 | 276/334 | 102/143 | 0.04 | 0.27 | 15.5 | 5 |
| | 2.5; 1.2 | 41 | 191/218 | 262/294 | 100/132 | 0.02 | 0.08 | 15.4 | 2 |
| New | 5.0; 0.5 | 11 | 195/208 | 234/248 | 106/145 | 0.07 | 0.33 | 15.6 | 24 |
| | 4.7; 0.4 | 8 | 184/199 | 214/238 | 101/134 | 0.02 | 0.10 | 15.6 | 2 |
| | 4.7; 0.3 | 8 | 178/198 | 213/232 | 100/133 | 0.01 | 0.07 | 15.6 | 1 |

No answer was wrong, and nothing was shed. Only the first run, whose host was busy, had events refused as `overloaded`. Leave it out of the comparison.

**Time in pauses rose by three quarters,** since there are more, and all nodes of this machine now collect at once. Near the windows' ends it fell to a third. Receipts did not change.

The last run's usual window, on its longest way, in ms from the window's end:

| | When | Added | At best |
|---|---|---|---|
| Singapore's slowest clock has passed the end | 6 | 6 | 0 |
| Its gateways have too, and its lanes promise that | 11 | 5 | 0 |
| All owners in us-west are fed: the way, syncs and a relay | 107 | 96 | 82.5 |
| They have computed | 108 | 1 | 0 |
| Their last answer is encoded, cut and pushed | 119 | 11 | 0 |
| Tokyo's subscriber has all totals, through a mirror | 177 | 58 | 51.5 |
| It has all pairs: the step, the join, and the same way again | 209 | 32 | 10 |

## What is left

- Receipts still wait for every pause.
- At 10 million events a second a hub's node fills its eden of 320 MB twice a second, and this does nothing.
- While a heap grows, pauses take 40 to 290 ms in place of 7 to 15, since they touch new memory. So the default is still worse than a fixed heap, whenever the load rises beyond what the process has seen.
