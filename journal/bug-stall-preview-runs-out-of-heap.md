# A stall under load can run an owner with a small heap out of memory

**Open** for a disk that falls behind. Three causes are fixed, and the case that showed it no longer does.

**How it showed.** Six nodes with `-Xmx96m` and the default `memory_mb` took about 25,000 events a second. Two holders of a lane were killed.
13 to 23 s later two of the four others ended with `OutOfMemoryError`, in three runs of three. Larger heaps were not tried.

**Found by.** A tester who attacked the fix of preview-counts-resend-again.

**Causes.** The last two are from heap dumps, at about 45,000 events a second.

1. Each preview had half of the budget to itself, and a node has a preview for each group. A stand-in has two groups or more.
2. The previews' allowance was on top of the budget. Pages and ids took 70 MB, where the budget was 48.
3. The other half of such a heap is too little. With the budget kept, three nodes still ended after 110 s: the JVM, the journal's cache and the relays' buffers took some 36 MB, and the collector needs room too.

**Fixes.**

1. A node's previews hold the sum of their usage against one allowance, as its exact shards do.
2. The exact shards count what the previews hold against the budget, and spill to make room.
3. The budget leaves 80 MB of the heap, but is at least a quarter of it.

All four nodes then lasted through a stall of 130 s at about 58,000 events a second. They were overloaded, so many reads timed out, and one had 79 MB live.

**What is left.** What may be taken beyond the budget before the feeds wait does not shrink with the heap: 16 MB (`MemoryEvictor.MIN_SLACK_BYTES`), an owner's backlog of 16 MB,
and for each shard 4 MB of growth and 1 MB of checks. Previews have all of that again. With a hung disk, four partitions and their previews held 63 MB on a budget of 24.
That was seen on the simulated host, and not tried on real processes. Smaller amounts would change when every overloaded owner refuses events, and have not been tried.

**Tests.** `PreviewMemoryTest` for the first two, and `ServerHostTest` for the third. `PreviewMemoryTest.aStallFitsInTheSmallestHeapThoughTheDiskFallsBehind` is expected to fail.

**Cost.** With several previews, a node gives up old provisional windows sooner, and spills ids sooner. Since they share the allowance, a busy preview makes quiet ones give up their windows sooner too.
In a stall the exact shards spill sooner, and read that back when it ends. A heap under 160 MB gives a smaller budget: 24 MB of 96, where it was 48.
