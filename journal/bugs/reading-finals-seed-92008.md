# An owner took over 30 s to give all its finals

**Open.** It costs time, and no event or answer.

**How it shows.** `./tidemark simulate --cold --disasters --seeds 92008`. After an accepted loss, one owner needed 27 s for the finals of one partition, and 17 s for the first page of them. Most other partitions took milliseconds.
In a copy of the simulation that allows 120 s, the seed passes.

**Cause.** Not traced. The seed has 6 KB of memory, archive files of 320 bytes and a cold cache of 2 KB, and the run made 52,000 requests to the store.

**Seen again** in 4 of 600 seeds with `--cold`, at b66c62042. Each passes with 120 s allowed.

| Seed | What took over 30 s |
|---|---|
| 77200064, 77200184 | Giving all finals, with 2 and 6 KB of memory. One partition's first page took 62 s, and 22 s. Later pages took 2 s at most |
| 77200406 | Storing all. The store had lost an object, and the nodes noticed that only 14 to 24 s later |
| 77200564 | Storing all, in objects of 1 KB. Two lanes got a new manifest only every 15 to 18 s |

All four still failed early in the work on 0.5.0, when 92008 itself passed. Some changes later, 77200184 and 77200406 passed too, and 77200064 still failed.

Seed 5215 at 48c0db3ce overruns the limit for storing all too, once [its reads are mended](deep-index-outgrows-the-cold-cache.md), and passes with 120 s allowed. There we traced it.
Some seconds of three partitions' windows needed a second author. `Witnesses` asks for one piece of them at a time, which is 8 KB in that seed, and a node runs one recomputation at a time. So each took 1.5 to 7 s, for about a second of windows.
Asking for all of a copied stretch at once has not been tried.

**Test.** `TinyMemoryWithColdStoreTest`, expected to fail, runs 77200064.
