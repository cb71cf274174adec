# What a pair means, and counting pairs without forming them

**Problem.** "Within 10 ms" has no single answer for stamps that are 100 ms wide, so there are three
grades. And there are too many pairs to form: one merchant with 600,000 events in a window, each stamped
±50 ms, had 19,806,000,000 possible pairs, 1,806,000,000 likely ones and no certain one.

**Counting.** A grade is two inequalities. For `possible` and `likely` no signal can break both, so an
authorization's count is the signals that are not too late, less those that are too early. For `certain`
one can, which takes a Fenwick tree, but only stamps up to twice `within` wide take part.

The starting design sorts each key's events. We instead sweep once over the whole window with a counter
for each key (`PairCounter`): nodes stamp whole batches, so only runs of equal stamps are sorted, and a
hot key is no special case. Sorting by key was not built, so the two were not compared. The sweep runs
beside the shard's loop, and never delays totals.

| `OwnerBenchmark`, CPU ns per event to gather, count, encode and digest | range over six periods |
|---|---|
| 250,000 events/s, 40 to a stamp, up to ±100 ms | 114 to 152 |
| the same, each with its own stamp, up to ±5 ms (so the trees are used) | 211 to 286 |
| 775,000 events/s, 77% of them on one key | 49 to 72 |

These were taken with a load average of about 150 on 32 cores, and so with shared cores and cold caches.

**Listing.** The first version joined a key's whole window for a page, and cached the result. For the hot
key that took 177 to 240 ms, from memory. Now a page is [walked to](stalls-and-memory.md#pages-of-a-hot-merchants-pairs),
one authorization at a time, without counting. Sparse pairs are joined, a 64th of the window first. There is no cache. A
cursor names the last pair and nothing else, so any owner can go on from it.

**Digest.** A sum of hashes of the key's authorizations in the window, and of the signals within reach of
their span. It is 0 if there is no pair.

**What went wrong.** "The window is final" was taken to mean "its pairs can be listed". After a restart the
finals are on disk, but the next window's signals are not yet back. See `bugs.md`.
