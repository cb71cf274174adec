# A slow cold store keeps all nodes standing still for long while a loss is recorded

**Open.** It costs time, and no event or answer.

**How it shows.** Finals had not resumed 30 s after a loss was accepted. In a copy of the simulation with a longer limit they did after 35 s, and nothing else failed.

**Found by.** The simulation, with `--seeds 414 --disasters --cold` at 6e567325.

**Cause.** The nodes stand still while the store is listed three times (`ObservedStore`), and while each series is read (`ColdReportBuilder`).

**Tried, and not kept.** Making eight of a listing's requests at once. With three simulated nodes, and calls of up to 2 s, the record came after so many seconds, in one run each:

| Partitions | 1 | 4 | 16 | 64 |
|---|---|---|---|---|
| One request at a time | 24 | 33 | 39 | 63 |
| Eight at once | 15 | 21 | 27 | 60 |

That shortens the wait, but it still grows with the store's delay and with the number of series.

**Not chosen.** Reading the store only before the nodes stop. Until then they upload files and delete their own copies, so the record could give up entries that only the store has. A timeout could do the same.

**Test.** `SlowStoreInLossTest` is expected to fail. It also requires that the record comes in the end, and that the stored event still counts.

**Seen again** in seed 77200464 with `--cold`, at b66c62042. The record took 24 s, and the store, which alone had the entries, was then down for ten more. With 120 s allowed, the seed passes.
