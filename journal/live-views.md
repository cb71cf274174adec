# Views on a running cluster

**The problem.** `workloads/rules.sql` has five views, of which two group by card, and so across partitions. Their alerts should come within 150 ms of a window's pairs, on nodes of 4 GB,
with every promise of totals. Any window since a view was made must be readable.

## The arithmetic

At 12 nodes and 500,000 events a second, an owner has about half of all keys and a heap of 2.5 GB. Half of that is for state, and ids and pages need their part, which leaves views about 600 MB.
Ten minutes bring that owner 75 million authorizations.

| State for the two views by card | 5 million cards | 20 million | |
|---|---|---|---|
| A `SlidingWindow` for each key, as in `replay` | over 20 GB | over 20 GB | estimated |
| Flat tables of all keys and distinct values, with the leaving step read from the disk | 0.65 GB | 2 GB | estimated |
| The same, packed by varints | 0.33 GB | 0.7 GB | estimated |
| **Ceilings for every key, exact totals only near `HAVING`, all steps on the disk** | 0.27 GB for `card_spree` | 0.39 GB | one partition measured, times four |

Only the last was built. The packed table would have fitted the smaller case, but it has a cliff: one key too many, and the view must stop. Reads of past windows need the steps on the disk by key in any case.
Once they are there, memory can be a mere cache, and that made three other things free. A job that the disk fails drops the cache. A new `HAVING` builds a new one. A node with 16 KB gives the same alerts, slowly.

It rests on two rules of the contract: `HAVING` is false for an empty window, and has no `NOT`. So a ceiling on each aggregate can rule a key out, and a grade changes only when the key's events enter or leave.

| How to keep the ceilings | Verdict |
|---|---|
| An array of counters by hash | Not built. It can't grow without reading the whole window again, and with a mean of 30 against a limit of 60, any collision is a false alarm |
| A library's map | Not built. Two cache misses for each key |
| **A table of 30-bit hashes, in the order of the runs** | One sweep for each step. It grows by itself, and gives up bits when memory is short |

## One way to catch up

A shard asks for a partition's partials *from a time on*, and takes a reply from whichever owner begins exactly there. Sources remember nothing. A restart, a stand-in, a new view and a read of last month differ only in that time.

| Option | Verdict |
|---|---|
| Checkpoints of the state, copied like snapshots | Not built: a second durable format, with its own repair, `keep` and audit. It would spare a day's view its restart, which we estimate at over 20 minutes at this load |
| Sources push to all targets | Not built: they would need each target's position, and a second path for old times |
| A query for each pair of partitions | Not built: 256 partitions on three nodes would be 131,000 messages a second |
| **One ask for each pair of a shard and a node** | In a hub of 64 nodes, each sends 128 messages a second for a view that crosses partitions |

[Bounds](view-bounds.md) showed that a window's totals don't follow from the steps in which stamps have roles. The cluster therefore puts an event in *every* step that its stamp touches. A window can then be put together
from its own steps, and a partial is the same wherever a shard has started.

## Measured

One partition of eight, for 780 simulated seconds at 33,000 authorizations a second, on a busy machine. CPU for one second's step, in ms:

| | Before its alerts | Between rounds | Merging | Heap, MB | Disk, MB | Keys loaded |
|---|---|---|---|---|---|---|
| `card_spree`, 5 million cards | 15 at first, 37 at worst, then 29 | 14 | 6 | 68 | 922 | 53,000 |
| `card_spree`, 20 million | 15 to 20 | 11 | 6 | 56 | 958 | 13,000 |
| `card_day`, 20 million | 10 | 0 | 6 to 28 | 42 | 522 | 0 |

The screen's growth cost a step up to 140 ms, so it now happens between rounds. In the same change, conditions on `kind` are judged once, and views that cross partitions are made first. These were not timed apart.

Twelve nodes at 500,000/s on 32 cores of their own, one run each. To fit the time and the disk, the ten-minute windows were cut to four minutes and the cards to 40%, which keeps the events of a card and window.
A script followed the alerts and the pairs over HTTP at one node.

| | `everyday.json`, 60 s | `rules.json`, 330 s |
|---|---|---|
| Last alert after the pairs, ms: median, p99, worst | | 113, 150, 158 |
| Totals, ms: median, p99 | 56, 202 | 96, 151 |
| Largest process, MB | 1,242 | 1,703 |
| CPU s per million, after the first half minute | 12 | 17 |
| Bytes written for each event | 421 | 675 |

The 40 ms between the medians are the two workloads' clocks: `everyday.json` with the other's seed has 97 ms at 5,000 events a second. `rules.json` also has two fields and a device in each event, so not all of the difference in CPU and bytes is views.
708 alerts were read again as keys, which takes the other path through the arithmetic, and all agreed.

**The roofline.** An authorization is 90 bytes of partials in all. Hashing, sorting and sweeping them twice should take about 0.3 µs on each owner. A profile on a busy machine showed 2.7: half in making partials, 29% in storing and grading,
and 17% in merging. So there is much left. A row is still interpreted for each view, a view by `key` is sorted twice, and all partitions do this in the same tenth of a second, which is probably most of the 113 ms.
A partition makes partials on one thread, so one merchant with a million authorizations a second would leave five views behind.

## With full windows

We had feared that 13 minutes would need 260 GB, and perhaps hid a leak. That took the bytes written for the bytes kept. These are kept, for each event, on twelve nodes:

| | After 50 s at 250,000/s | After 780 s at 50,000/s | Grows with |
|---|---|---|---|
| Lanes, five copies | 163 | 162 | history |
| Archives, three copies | 88 | 92 | history |
| Views' steps in `spill/` | 113 | 82 | each view's size |
| Journals | 46 | 5 | nothing |
| A cold store, one copy of lanes and archives | 62 | | history |

A short `keep` frees nothing here, since `card_day` lengthens it by a day. A cold store with `keep_local=1m` does, and so the full rate fitted a disk of 79 GB.

| | 780 s at 50,000/s, in heaps of 384 MB, at idle priority on a crowded machine | 700 s at 500,000/s, with a cold store in memory |
|---|---|---|
| Alerts; of those, checked; wrong | 80,007; 1,556; 0 | 614,501; 2,712; 0 |
| The largest process, MB, in the first minute and in the last two | 564; 587, 587 | 1,475; 2,108, 2,109 |
| History on the nodes | grew evenly | 23 to 26 GB from the fourth minute on |
| `spill/` | 4.3 MB/s, and 3.5 once the ten-minute windows were full | 27 GB at the end |
| The median window's pairs; alerts, ms | 210; 230 | 183; 383 |
| The same at p99 | meaningless there | 422; 700 |

We saw no leak, though `spill/` can't level off in such a run, since two views are longer than it. **The goal of 150 ms after the pairs was missed, even at the median.**
Totals took 279 ms at p99, against 110 without views, and 39,436 copies among 349 million events were refused as `overloaded` and sent again.
The cores waited 4,027 s for their host, perhaps for the 21 GB of fresh memory that the store took, and uploads ran too. We have not told those causes from the views' own.
With two views on six nodes and a quiet host, alerts came 50 ms after the pairs ([against Flink](views-against-flink.md)).
Two causes in the views themselves were [found later](views-with-full-windows.md).

## What went wrong

- The first feed went through idle time a round at a time. Seeds that skip five days did not catch up in 30 s. Sources and shards now jump over empty stretches.
- A shard for old alerts ran only a little ahead of its reader, so as not to forget what was being read. It now keeps all from its reader's place on, and pauses when nobody asks.
- The simulator's own check tried every key in every window, and took minutes on the same seeds.

## How it is checked

A third of the simulator's seeds make, change and drop random views under all their faults, and hold each answer of each owner to `ModelView`, which is brute force. One seed with 400 nodes passed.
`ViewStoriesTest` has what seeds are too small for. At first, statements stopped before a disaster, and provisional values were not checked. That hid [one bug](bugs/lost-field-gets-another-name.md) and [another](bugs/provisional-view-outside-its-bounds.md).

On four real processes, one was killed under load, and then all were. A subscriber that resumed over HTTP got exactly the 245 alerts that `reference/views.py` finds in the audit's export.

## Far too many views

`bench/probes/neighbours.py MODE 100000 35` has six nodes with heaps of 1.5 GB on 24 cores. In the mode `views` it makes a hundred views with two distinct counts each, a few seconds before the timing begins. All of them fall behind.
Each row is one run of 25 windows, so p99 is the worst window. The machine had a load of 50 to 70 on 32 cores, so only large differences mean anything.

| Beside the events | Totals, ms: median, worst | Pairs | Refused as overloaded |
|---|---|---|---|
| Nothing | 97, 111 | 155, 166 | |
| `audit --url`, again and again, 10.6 million copies in all | 101, 109 | 164, 178 | |
| The views, with half of the cores | 218, 2,851 and 503, 1,542 | 250, 2,817 and 698, 1,542 | 877,000 in the second |
| Late views get less while the node's loop is 20 ms late (`ViewPacer`) | 438, 1,640 | 467, 1,641 | 1,281,000 |
| The same at 5 ms, for 22 windows and under a profiler | 342, 2,354 | 450, 2,354 | 772,000 |
| **At 10 ms, and a job that has queued for a second is no longer urgent** | 120, 821 | 172, 821 | 0 |

The pacer alone did nothing, and a profile showed why. Every view is current when it is made, so its first rounds were queued as urgent, and that queue lasted the whole run. Its garbage kept the JVMs paused for 7 to 11 s of it.
The last change was not timed without the pacer.

It is not solved. One window still took 0.8 s, and 33,000 events were refused as `unavailable` and sent again. The cause of that was not traced.
The nodes' loops also took 1.9 cores in place of 0.7, probably for feeds that ask again and again.

A second reader ran the last row with and without the pacer, once each, with heaps of 1.1 GB and a load of about 100. Totals took 152 and 1,497 ms with it, and 1,392 and 12,854 without, so it stays.
Both runs refused over 500,000 events as overloaded. With the pacer, 15,500 were `unavailable`, and the logs show that one home lost the lead of its lane twice.
The pacer has a price. While a node's loop is often late [and busy](bugs/pacer-starves-views.md), late views and merges get little more than a quarter of a core. Views that need more don't catch up there until that ends.
