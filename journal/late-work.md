# Work that comes late

## The problem

A stored window left the memory 3 s behind the frontier. Two kinds of work then became much dearer, just when there was least time for them.

- **Resends.** Overload delays a copy until its match has left. Each is then checked against the archive, which deepens the overload.
  At 4a45fbc6, six nodes that could save 900,000 events a second saved 100,000 when each batch came three more times, 600 ms apart. Reordering was the first guess, and wrong: 0.3% of copies were out of order, and 41% had lost their match.
- **Readers that are behind.** Each ask unpacked every key of each window, at 90 ns a result. The answer was sized afterwards, as if it had all keys, and the work was usually dropped and done again with a claim.
  24 readers that were a minute behind had 22,151 blocks unpacked, of which at most 640 were distinct.

The floor for a repeat is one look at a page in memory. That for N readers is one unpacking of each window, and a scan of its hashes for each reader.

## Resends

| Option | |
|---|---|
| Keep every window for 30 s | In a trial on four cores it saved 400,000 copies a second, against 100,000 to 200,000. But a calm node would hold ten times the pages |
| Grow with the age of every match | It would grow before the first miss, but adds work to the intake's loop over repeats. Not built |
| **Grow when many checks go to the archive** | Chosen (`Linger`). It costs nothing until then. Each doubling is paid for with a burst of misses, and so is each halving while the resends last |

What is kept beyond 3 s goes, the oldest first, while less than an eighth of the state's room is free. So it never makes a partition spill.

Where there is no room, the check itself had to get cheaper. A job already read each page once. But jobs followed each other at once, each with a few checks, and each unpacked its windows' keys and whole pages again.
Now checks gather for 20 ms after a read, or until there are 512. A page is decoded only from its first wanted row to its last, and a window's keys are shared between jobs.
The gathering can hold the frontier for those 20 ms. These three changes were not measured apart from the longer stay.

## Readers

| Option | |
|---|---|
| Only size the answer first | In a trial, six readers still needed 9.6 s |
| A cache by partition and window | It spares the read too. But `keep`, repairs, copies into gaps and accepted losses would each have to tell it, and one that forgot would give a wrong answer. Not built |
| **A cache by the record's checksums** | Chosen (`UnpackedCache`). Each job reads and checks the record as before, so no change of the archive can be missed |

Entries have the index that finals have in memory, and not a `BlockIndex`, which is twice as large and changes the results' order.
An answer is sized by its first record and the reader's fraction of the hashes. It then takes windows until it is full, so it ends early where it used to start again.
A reader of few keys passes over up to eight answers' worth of finals in one job, but only one from the cold store.

## Measured

All on three cores, which the six nodes shared with the probe and with other work, with a load average of 80 to 200 on 32 cores. Java had only its quick compiler. So trust the ratios, and not the times.

`RATE=50000 bench/probes/late-work wait:10 resends:3:2000` offers 200,000 copies a second. Three runs of each, in turn. Each counted every saved event once.

| | Before | After |
|---|---|---|
| Copies saved a second | 57,911; 63,611; 55,731 | 120,748; 91,798; 147,662 |
| The nodes' CPU for each, in microseconds | 32.2; 31.7; 32.6 | 19.0; 20.3; 17.4 |
| Slowest window, in ms | 3,562; 3,023; 2,207 | 1,694; 1,236; 2,027 |
| Calm again after, in s | 30.5; 29.2; 28.9 | 8.1; 13.1; 5.3 |
| New events without a `saved` receipt | 122,674; 130,144; 133,298 | 0 |

Seconds until readers that began a minute behind were current, at 40,000 events a second. The first two columns are one run each of an earlier probe.

| Readers | Before | After | After, by `late-work` |
|---|---|---|---|
| One, of all keys | 1.3 | 2.4 | 2.1 |
| 6 shares | 14.4 | 3.3 | 1.7 |
| 24 shares | over 15 | 7.0 | 4.5, and 14.7 while a profiler started |

With 24 readers the cores were full, and live windows took up to 3.3 s before, and 2.3 to 9.6 s after.
In that profile, reading the archive was a fifth of the node's samples, and over half of that was the scan of hashes for each reader.

One more run had both compilers, and 50,000 events a second. One reader took 2.0 s, and six 3.4 s. **Of 24, one was not current after the 7 s that are allowed,** and a live window took 5.5 s.

On an idle machine with no stolen time, the nodes had six cores and the probe eight others. Each figure is a single run, with no control.

- **Late readers meet their bar of 7 s** at 100,000 events a second. From a minute behind, one was current after 1.0 s, six after 1.3 s and 24 after 2.0 s. The slowest live window took 500 ms, and every count was right.
- **The storm's bar was not shown.** `RATE=750000 CAPACITY=1000000 bench/probes/late-work wait:15 resends:3:600` had printed no result when we stopped it after 60 s.
  Its start and phases take about 40 s, so it was probably still waiting for calm, which should come within 5 s. We did not check that capacity on these cores.

## A second reading

It found no wrong answer. Three nodes took events with mixed ids, devices and fields, and parts of each batch again 4 to 20 s later, while one node was killed and one paused.
In a run with room and one with `memory_mb=2`, each key counted just its saved ids, 120,748 and 125,365 in all, and the audit passed. `keep`, repairs and accepted losses were checked only by reading.

Two things may slow live windows. Both come from reading, and neither was measured.

- An answer for a small share used to need a claim, which made readers take turns. Now it needs none, and scans up to eight times as much, so late readers can fill all cores.
- A reader counts as live while its window is in memory. So while resends have made windows stay, a late reader shares the queue of its token's live streams, and is answered on the shard's loop.

## What is left

- Each reader scans all of a window's hashes. A `BlockIndex` would cost only by the keys that it wants, and is the next thing to try.
- The cache helps only readers that are near each other. Readers at many positions would need finals that are stored in chunks by hash.
- A lone reader of all keys pays for an index that it does not use.
- Finals in parts are not cached. They are not packed, but each reader parses them.
- [An id with very many copies](bugs/spilled-ids-multiply-checks.md) is still checked against all of them after each spill of ids.
