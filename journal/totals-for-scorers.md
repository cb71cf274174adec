# Totals for scorers

A scorer wants a merchant's total for each authorization. The only read was a key's result, which counts pairs: 17 ms for a key with 140,000 events a second.
The aim was 200,000 keys a second for each core, 5 ms at p99, and the same in a region without owners, at most 500 ms stale.

## The roofline

A key in one window is a hash, two or three cache misses and 20 bytes: about 0.1 µs. A flood of reads of 1,000 keys in 30 windows came to that:
10 million results a second on 1.15 cores. A query costs far more, since it passes two threads and a socket: 4 µs in a flood, where wake-ups are shared.
So what matters is how many keys share a query.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| The answer | The blocks that streams have, one for each window | A type with a cell for each key. It would decode faster, but statuses, losses and the simulator's checks would be written twice |
| Final windows | A hash table over the stored block, made on the first read, and dropped when unread | Scanning the block in a job for each read. Finals leave the memory after 3 s, so `last=30` would unpack 27 windows each time |
| Which window is open | The clock of the node that answers. If partitions differ, those behind are asked again | The reader's clock: a wrong one would read zeros from the future |
| A second opinion | Only if the answer is stale | Always, as other reads do. The second owner is over an ocean |
| One key for each call | Calls that come while a query is open are gathered, for 1 ms at most | A fixed delay, which a lone caller would pay too |
| 1,000 keys in a URL | A line of up to 790 KB for this call, charged to its client | A POST, which is not the call that was specified |

A hold makes every frontier old, and the Kafka sink places one by default. Every read would then have asked all regions.
So one ask each 500 ms finds the best frontier, and an answer near it counts as recent.

## The regional copy

The mirror follows a partition's changes and finals like any subscriber, so it shares their stream. Three other designs were rejected on paper:

- A cache of answers misses on every quiet merchant, and those are most of the keys.
- Polling for changes adds a round trip of up to 230 ms to the staleness.
- A fourth owner in each region needs all events, and not only totals, also while nobody reads.

Changes did not say enough for a copy. An empty answer had no frontier, and an owner left out old windows silently when they were too many.
They now name the frontier, and the first window that they cover. A mirror that lacks anything declines, and the reader asks an owner, as it does after any refusal.

## Measured

Beside an owner: [the table below](#on-three-nodes). The machine was shared with other work, and with the probe, so the 5 ms were not shown.
A later run, at a load of about 40 on 32 cores, had pauses of over 100 ms even without reads. Its p99 were 10 ms for single keys in Java, 112 to 178 ms in the other interfaces,
and 71 to 2,141 ms for 1,000 keys, with one final at 1.6 s. Their cause was not found. See [a quieter machine](#on-a-machine-of-their-own).

In the simulator, on twelve nodes, every read in the three regions without owners took under 4.4 ms once the copy had begun, and lacked no event older than 200 ms.
While the mirror was being cut off, that was 300 ms.

On real processes, twelve nodes with `--wan` and 50,000 events a second, a scorer in Tokyo read 200,000 keys a second from mirrors in 3.5 ms at the median and 10.8 at p99.
Answers were 172 ms stale at the median, and 231 at most. Finals took 202 ms, against 200. In the first seconds of cold JVMs, answers were up to 947 ms stale.
Two earlier runs had chosen regions with owners by mistake, so the probe now says which kind it reads.

The bytes that a copy costs between regions were not measured.

## On three nodes

Three nodes on four shared cores take 170,000 events a second, 140,000 of them on one key. Keys are read as often as they have events.
The CPU is what the nodes use beyond that load. `bench/probes/scorers none java:200000 http:200000:1000` measures such rows, after some phases to warm up.

| Interface | Keys in a read | Keys a second | Keys a second for each core | Median, ms | p99, ms |
|---|---|---|---|---|---|
| Java | 1 | 200,000 | 640,000 | 0.2 | 9.5 |
| Java | 1,000 | 200,000 | 550,000 | 1.3 | 8.4 |
| HTTP | 1,000 | 200,000 | 300,000 | 2.8 | 20 |
| HTTP | 1 | 5,000 | 20,000 | 0.2 | 6.9 |
| Binary | 1 | 10,000 | 250,000, in a flood | 0.2 | 6.4 |

## On a machine of their own

[The benchmarks](earlier-benchmarks.md#subscribers-and-scorers) have the figures. Finals are at most 5 ms later, but 5 ms at p99 was met in only one run, by single keys in Java. Their median is 0.8 to 1.2 ms.

**Where the slow reads come from.** We held each read of over 5 ms against the nodes' logs of pauses, and against the time at which the probe had really sent it. In Java they were 1 to 8% of all.

- The probe was seldom late itself: in one phase of 48 it sent a quarter of the slow reads over 2.5 ms late, and elsewhere it was no leading cause.
- Up to 38% met a pause of a node's collector, and mostly about a fifth. Those take 8 to 15 ms at the median, about every 4 s in each node.
- The others are spread over the window, and **their cause was not found**. On warm nodes the only tasks with over 2.5 ms of CPU were the owners', in a burst, for up to 3.6 ms. Three nodes shared eight cores with their compilers, and the probe had four.

Asking a second owner would hide the pauses, but it is in another region. ZGC [costs 60% more CPU](where-the-cpu-goes.md).

**The client's thread** is nearly half busy at 200,000 calls a second, so each pause takes as long again to clear. We took three hash tables off each call's way.
By pairs of runs, p99 went from 25, 5.1 and 7.6 to 22, 4.6 and 7.4, which is within the noise.

**One key in an HTTP request** can't reach the aim. Its system calls alone take 14 µs, which allows 70,000 a second for a core. The other 30 µs on the HTTP thread are spread thinly.
We stopped formatting the date and encoding fixed headers for each reply, and removed two streams, together a tenth of that thread's profile. **The nodes' CPU showed no gain:** 0.81 to 1.06 cores for 20,000 a second, against 0.76 to 0.95.
Reads were quicker in five of six pairs of runs, so it stays. The probe's 64 connections each wait for their reply, and are near their limit at that rate, so its p99 is largely their queue.
