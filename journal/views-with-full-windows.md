# What views cost once their windows are full

**The problem.** With `rules.json` at 500,000 events a second, runs of 70 s met the goals for alerts and totals, and [a run of 700 s](live-views.md#with-full-windows) missed both.
So something grows with the window, or happens only every few minutes.

A probe runs the five views on one partition of eight, in simulated time. It prints the CPU and garbage of each phase, and a digest of the alerts, which no change below has altered.

```sh
jars="$(echo target/dist/*)/*"; work=$(mktemp -d)
javac -proc:none -cp "$jars" -d "$work" bench/probes/ViewSteps.java
java -Xmx1g -cp "$work:$jars" io.tidemark.liveview.ViewSteps workloads/rules.sql "$work" 720
```

## What only a long run meets

**Dirty pages.** The main job writes directly, so that [little is ever dirty](copies-and-garbage.md#the-disk). Views wrote through the cache and never synced: 27 GB in that run.
Linux writes such pages when they are old, or fill a tenth of memory. On the machine that we looked at, old is 600 s and not the usual 30, so a short run never wrote them at all.
A script played a journal, with a direct write and a sync every 5 ms, beside a writer of 400 MB:

| The other writer | The journal's slowest sync in three tries, ms |
|---|---|
| None | 10, 11, 11 |
| Goes to the disk all at once | 232, 237, 156 |
| **Goes there every 10 MB** | 23, 12, 14 |

A view's file is now written back after 4 MB, by the worker that merges. Direct writes would not do, since one suspect key takes about 70 small reads, and those must come from the cache.
The price is that a short run now pays for its writes too.

An owner's spilled ids go through the cache as well, so its line of merges now writes them back in the same way. We ran `one-key.json` at 250,000 events a second with `memory_mb=100`, six nodes in one process,
twice each on a crowded machine. After a minute we synced the spill files, as Linux does once pages are old.

| Spilled ids | That sync, ms | The slowest receipt | Receipts at p99 | The slowest totals |
|---|---|---|---|---|
| Left to Linux | 273, 330 | 191, 287 | 45, 67 | 98, 113 |
| **Written back after 4 MB** | 14, 11 | 116, 67 | 42, 31 | 128, 53 |

It was not timed at millions of events a second, where a slow disk would now slow the merges.

**Long merges.** Every twelve minutes `card_day` merges twelve steps, which took 2 CPU s for each partition. Views have half of a node's cores, here 1.3, and a job was charged only at its end.
The next round then found a debt of 1.5 s, of which it may ignore 1 s, and slept. The merge of 144 steps would have stopped all alerts for about 17 s. A merge now pays after each 2 MB, and so sleeps by itself.

We found both by reading and arithmetic. They fit the long run's late totals, refusals and late alerts, but that run also had a busy host, and we have not shown their parts in it.

**Suspects.** As the window fills, `card_spree` loads up to 50 keys a second from its runs, just before their alerts, and follows thousands. Its storing and grading rose from 380 ns to 615. This growth remains.

**Collections** were our first guess, but the probe shows little that would lengthen them. Garbage grows by only a fifth. A screen's growth takes up to 145 ms, but off the loops, and between rounds.

## The CPU

Figures are for each authorization and owner, with a node's compiler flags and the runs in `/dev/shm`. On a crowded machine, the same code differed by 20% between cores.
So the variants ran in one JVM on one core, each in its own class loader, and took turns after each simulated second.

| | Before | At f4dc6078 | At 7ac6a327 |
|---|---|---|---|
| Seconds 120 to 240, ns | 2,443 | 2,185 | 1,887 |
| Seconds 600 to 720, with steps leaving and the long merge | 3,466 | 2,888 | 2,422 |
| Of that, making, storing and grading | 2,065 | 1,795 | 1,617 |
| The longest merge, ms | 2,012 | 1,520 | 1,091 |
| Garbage, bytes | 926 | 1,041 | 528 |

| Change | Its phase by itself, ns | Kept? |
|---|---|---|
| Fetch the screen's slots for 128 entries at once, so that the misses overlap | Grading `card_day`: 284 to 201. `card_spree`: 562 to 467 | Yes |
| A sweep reads up to 16 KB ahead, not each block alone | Merging: 963 to 774, but little in short merges. With the row above, a leaving step: 350 to 234 | Yes |
| Rule rows out by kind and amount, without branches, before interpreting them | Making `card_testing`: 87 to between 18 and 29 | Yes |
| Merge by a tournament without branches, not by `PriorityQueue` | Merging: 774 to 521 | Yes |
| The screen reads terms by itself, and tries the rule only once a ceiling reaches a limit. Entries share readers, and sources their buffers | Grading `card_day`: 201 to about 165. Half of the garbage | Yes |
| A bitmap before the map of watched keys | 40 in all, which is near the noise | Yes |
| Sources combine in a hash table, and don't sort (bf56a2eb, and then tuned) | Making: 858 to 782, but storing then takes 48 more | No: 2% for a second mechanism |
| The same in batches, with a key's first entry written straight out (ab31fe82) | Making: 790. Storing takes 102 more | No |
| Short copies as four words; varints without a loop | Nothing | No |

A round that ends no step now waits for those that do. In 59 seconds of 60, that takes two of the five views, or 320 ns, out of the queue before the others' partials. We have not timed it on a cluster.

We had expected most from the second sort, which turned out to cost about what a table's misses do. What is left is flat, with no method above 3%: an entry is written, copied and parsed five or six times, at 10 to 30 ns each.
That is still eight times the roofline of 0.3 µs. Coming near it would take entries in columns of fixed width, from the page to the run.

## Not tried

- *Beginning at the frontier, and not when the pairs are final.* Alerts would gain up to 60 ms, but all partitions' burst of work would then fall on totals and pairs.
- *Loading keys just below the rule between rounds.* It would take 4 to 8 ms off a round, and load more keys in all.
