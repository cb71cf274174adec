# Quick restarts

**Problem.** A node that was dead for 15 s under load should be current 15 s after its start. Behind 400 gateways at 2 million events a second, owners took 19, 32, 32, 39 and 75 s. No totals took over a second meanwhile.

## The limit

A hub's node takes a third of all events, so 700,000 a second. To be current after *T* seconds it must

| | How much | At best |
|---|---|---|
| know the ids of two horizons | 43 million, in about 860 MB of archive | 180 ns each: 8 CPU s |
| take in all since its death | (15 + *T*) × 700,000, so 19 million for *T* = 12 | 750 ns each, with pairs and archive: 14 CPU s |
| have the part before its feeds' seam copied | about 21 s of events: 290 MB | 6 s at 50 MB a second |
| load and compile its code | | about 10 CPU s |

That is 4 s of eight cores. The copy can't begin before the JVM runs, so about 9 s is the limit of this design. The costs for each event are those of a cold JVM, as measured below.

## Where the seconds went

london-1, on eight cores of which the host took up to three. `bench/probes/machine.py` sampled its threads.

| Until, s | What it did | Cores in use |
|---|---|---|
| 1.0 | The launcher, and the JVM | 1 |
| 2.9 | Touched its first heap | 1, in the kernel |
| 6.1 | Loaded classes, and read its journal and open files | 1, and the compilers |
| 9 | Read the ids in its archives. On us-west-1 that took 10 s | 3 |
| 25 | **Waited.** Its owners' threads did little more than live events need | |
| 37 | Took the copy in, ever faster | 4 |

On us-west-1 the wait lasted 30 s. Meanwhile live events pile up behind the held frontier, at over 100 MB of heap a second. So a slow copy also makes a node late by its collections.

## Changes

| Change | By itself |
|---|---|
| `BulkRate` falls only if round trips were long throughout a period, and allows for delayed acknowledgements at low rates | Not timed. In `BulkRateTest`'s model of a noisy machine the rate now reaches its ceiling |
| `StartPrefetch` reads the journal, the open files and the archives' last two horizons into the page cache, while classes load | A start with a cold cache served after 2.0 to 2.2 s in three runs, against 2.8 and 4.1 before, on a busy machine. Three more took 3.8 to 6.1, of which 2.7 to 4.3 CPU s were the kernel's |
| The first heap is touched on all cores | Not timed where it matters, which is on memory that the host has yet to give |
| `ArchivedIds` loads ids in sorted rounds, on several cores, into a table that grows in leaps | 280 samples in a profile, against 502, for about 24 million ids. That is one run each, before [the table's new buckets](one-visit-for-an-id.md) |
| A source logs what a long stream has waited for | |

**The first row rests on an inference.** Those runs recorded no rate. But the sources were idle, and the copy came back as `BulkRate` climbs from its floor, by a sixth each second.
One late round trip in 100 ms used to cut the rate by up to three quarters. At the floor a turn is one packet on a path with a large MTU, and its delayed acknowledgement looked like a queue of 40 ms. The source's log will show it next time, as `LINK`.

## On one machine

18 nodes with `--wan` on 32 cores, and one disk for all. Each node has one thread for its three partitions there. `bench/probes/restarts.py` gave the seconds since each start. Every cell is from one run, and the columns differ in their heaps too, so they are no fair comparison.

| | Before: 2.1 million a second, 2 GB heaps, one node | After: 2.1 million, 4 GB, one node | After: 1.4 million, 4 GB, a whole hub |
|---|---|---|---|
| Serves | 9.6 | 2.8 | 1.9 to 2.0 |
| Has read its archives | 23.8 | 9.6 | 5.2 to 5.8 |
| Has its copy | 102, by listening. A hub was killed after 38 | 34.6 | 13.2 to 14.7 |
| Current | 108 | not recorded | 13.6, 15.2 and 15.2 |
| Slowest window, ms | over 1,000 | not recorded | 706 |
| Refused as `overloaded` | about 40% of the load, for minutes | not recorded | 71,000, and none shed |

Every answer in the last column was right. The first run was ended before its check, and the second's report was lost.

## After a stall

This is only simulated: 18 nodes of two cores that [pay for their work](charging-for-work.md), at 600,000 events a second. Three holders of one lane are dead for 60 s. Each cell has two seeds.

| The lane's home is | Windows take under 1 s again after, s | All nodes are current after, s | Refused by the others until then |
|---|---|---|---|
| outside the hubs | 3, 4 | 14, 15 | 66,000; 116,000 |
| in a hub, so that two of its nodes return | 6, 4 | **29, 29** | **1,444,000; 762,000** |

So finals are current well within 20 s there, and the hub's nodes are not. `recover-stall.json` and `recover-in-stall.json` have still not been run to their end at full size.

## Tried, and not kept

**A larger window for the copy** ("Let a copy's window grow beyond its shard's queue while the shard keeps up"). All of a node's partitions have 12 MB on their way, which is about 55 MB a second over 150 ms. It grew to 64 MB while the shards kept up.
In `BacklogUnderLoadTest`'s story, on four seeds, the other nodes then refused 116,000 to 394,000 events in place of 24,000 to 92,000, and all were current at most a second sooner. The simulator does not pace bulk, so real nodes may do better.

**Our first guess** was that the archive and the copy should overlap. The archive took 3 s of london-1's 39.

## What stands in the way

- **The owner's thread,** where a node has one. In both later columns it was at 0.8 to 0.9 of a core throughout the copy, and took about 1.9 million events a second at best. A node must take three times its load to meet the bar.
- **Small heaps.** With 2 GB, the same thread fell to about the live rate, and the copy got no more credit. Ids and pages no longer fit then, so we blame spills. We did not profile it.
- **Classes,** 2 to 3 s. With Java 25's `-XX:AOTCache`, an empty node here served after 1.0 to 1.1 s in place of 1.6 to 2.2, in three runs each. But a release's cache would fit only one JVM and one path, so each machine needs a training run. That was not built.
- The gap's windows are counted again, pairs included. Copying them as stored windows, and reading only their ids, would save about half of that work. The owner would then take results from its source.

## A second reading

It found no fault in the loading of ids. Six real nodes with three restarts, 20% resends and 5% straddlers gave 1.66 million right events, and the audit matched. In heaps of 160 MB, with spills, none of 4.26 million was wrong, and the generator shed 15.
A folder of 0.3.0 with 60,000 ids counted each once, though all were sent again after each of two starts. `match_device` and format 8 were not tried.
