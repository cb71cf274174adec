# An owner took over 30 s to give all its finals

**Open.** It costs time, and no event or answer.

**How it shows.** `./tidemark simulate --cold --disasters --seeds 92008`. After an accepted loss, one owner needed 27 s for the finals of one partition, and 17 s for the first page of them. Most other partitions took milliseconds.
In a copy of the simulation that allows 120 s, the seed passes.

**Cause.** Not traced. The seed has 6 KB of memory, archive files of 320 bytes and a cold cache of 2 KB, and the run made 52,000 requests to the store.
