# A slow cold store keeps all nodes standing still for long while a loss is recorded

**Fixed,** in that the wait no longer grows with the number of series, up to 128. It cost time, and no event or answer.

**How it shows.** Finals had not resumed 30 s after a loss was accepted. In a copy of the simulation with a longer limit they did after 35 s, and nothing else failed.

**Found by.** The simulation, with `--seeds 414 --disasters --cold` at 6e567325.

**Cause.** The nodes stood still while the store was listed three times (`ObservedStore`), and while each series was read (`ColdReportBuilder`).

**Tried first, and not kept.** Making eight of a listing's requests at once. With three simulated nodes, and calls of up to 2 s, the record came after so many seconds, in one run each:

| Partitions | 1 | 4 | 16 | 64 |
|---|---|---|---|---|
| One request at a time | 24 | 33 | 39 | 63 |
| Eight at once | 15 | 21 | 27 | 60 |

That shortens the wait, but it still grows with the store's delay and with the number of series.

**Not chosen.** Reading the store only before the nodes stop. Until then they upload files and delete their own copies, so the record could give up entries that only the store has. A timeout could do the same.

**Fix.** Eight requests at once were too few, and were used for the listings alone. The wait is a chain of calls, and each step shortened that chain. These are the seconds until the record in the test, with 64 partitions. It looks only every 2 to 3 s.

| Step | Seconds |
|---|---|
| Listings side by side too, and 128 requests at once | 25, in one run |
| Archives are read along with the lanes | 21 to 27, over six seeds: no gain that this can show |
| All nodes list twice. The coordinator had listed before and after them, which made three rounds | 21 to 23, over the same seeds |

**What is left.** About twenty calls still follow each other, so the wait still grows with the store's delay. For a moment the coordinator has up to 128 more threads.
Manifests of 256 KB or more, as [a long history](long-history-makes-manifests-large.md) makes them, take a second request. They are still read eight at a time, lest they fill the heap (`LargeDocumentsTest`).

**Test.** `SlowStoreInLossTest`. It also requires that the stored event still counts.

**Seen again** in seed 77200464 with `--cold`, at b66c62042. The record took 24 s, and the store, which alone had the entries, was then down for ten more. With 120 s allowed, the seed passes.

## A second reading

An independent tester restored three nodes from MinIO, behind a proxy that held each call for 0.5 s. Each run was made once, on crowded cores.

| Partitions | Calls that were reset | The nodes stood still for | `recover` took |
|---|---|---|---|
| 8 | none | not measured | 164 s, and 183 s with 0.4.0 |
| 20 | 5% | 15 s | over 240 s. Finals flowed about 100 s after the record |
| 150 | 5% | 19 s | over 240 s |

So the fix holds for the record. What follows it is still slow: a node reads its series' manifests one after another, on one worker. Meanwhile `recover` says that it waits for the record, which has long been made. Neither was changed.
The restores that ended gave every final as before. So did one from a quick store whose manifests had 388 KB.
