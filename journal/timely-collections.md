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

## What is left

- Receipts still wait for every pause.
- At 10 million events a second a hub's node fills its eden of 320 MB twice a second, and this does nothing.
- While a heap grows, pauses take 40 to 290 ms in place of 7 to 15, since they touch new memory. So the default is still worse than a fixed heap, whenever the load rises beyond what the process has seen.
