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

**With a disk that falls behind.** What may be taken beyond the budget before the feeds wait did not shrink with the heap. Below 240 MB it now does, evenly, to a tenth at 96 MB (`Tuning.forHeap`).
That is the slack of spills, each shard's growth and checks, an owner's backlog, the credit of streams, and the reads, batches and backlog of relays. Larger heaps are as they were.

It was tried on six real processes that shared three cores. Two were killed, and 10 s later all writes to spill files were made to hang. After 50 s more the load ended, the disk went on, and the two were started.

| Heap | Events a second before the stall | What shrank | Outcome |
|---|---|---|---|
| 96 MB | 26,000 | nothing | out of memory within 20 s of the hang |
| 96 MB | 16,000 | nothing | out of memory 40 s into the stall, with no hang |
| 96 MB | 21,000 to 27,000 | only the fixed minimums and the owner's backlog | out of memory within about 10 s, in three runs of three |
| 96 MB | 27,000 to 29,000 | also the slack that is a share of the budget | lasted, but out of memory in the catch-up, in two runs of two |
| 96 MB | 16,000 to 20,000 | also streams and relays, as now | lasted and caught up, in two runs of two |
| 160 MB | 56,000 | as now | out of memory within 10 s of the hang |
| 256 MB | 75,000 | nothing, as now | out of memory within 10 s of the hang |
| 256 MB, with `memory_mb=64` | 86,000 | nothing, as now | lasted through a hang of 30 s and caught up, in one run |

**What is left.** The previews' feeds wait only when the previews are beyond their own allowance, which is half of the budget. The exact shards should make room for that, but can't while the disk is behind.
A node may then hold one and a half budgets, and the slack of both. That is too much where the budget is half of the heap. On the simulated host, a budget of 80 MB held 134.
The heaps of 160 and 256 MB were not examined, and larger ones were not tried. The previews would have to wait for the node's whole usage, or the budget be smaller. Either changes every node, and was not tried.

**Tests.** `PreviewMemoryTest` for the first two causes and the smallest heap, `ServerHostTest` for the third, and `TuningTest`.
`PreviewMemoryTest.aStallFitsInAHeapOfWhichHalfIsTheBudgetThoughTheDiskFallsBehind` is expected to fail.

**Cost.** With several previews, a node gives up old provisional windows sooner, and spills ids sooner. Since they share the allowance, a busy preview makes quiet ones give up their windows sooner too.
In a stall the exact shards spill sooner, and read that back when it ends. A heap under 160 MB gives a smaller budget: 24 MB of 96, where it was 48.
With a heap under 240 MB, an overloaded owner has events refused sooner, and feeds between distant nodes may be slower. Neither was measured.
