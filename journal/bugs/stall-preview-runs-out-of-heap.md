# A stall under load can run an owner with a small heap out of memory

**Fixed** by [one budget for the node](../../docs/reference/limits.md#a-nodes-memory), and by [an owner without previews](../owner-on-columns.md). `StallTest` and `OwnerMemoryTest` hold it to that. The rest is about the six causes that were mended before.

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
That is the slack of spills, each shard's growth and checks, an owner's backlog, the credit of streams, and the reads, batches and backlog of relays. Larger heaps keep the usual sizes.

It was tried on six real processes that shared three cores. Two were killed, and 10 s later all writes to spill files were made to hang. After 50 s more the load ended, the disk went on, and the two were started.

| Heap | Events a second before the stall | What shrank | Outcome |
|---|---|---|---|
| 96 MB | 26,000 | nothing | out of memory within 20 s of the hang |
| 96 MB | 16,000 | nothing | out of memory 40 s into the stall, with no hang |
| 96 MB | 21,000 to 27,000 | only the fixed minimums and the owner's backlog | out of memory within about 10 s, in three runs of three |
| 96 MB | 27,000 to 29,000 | also the slack that is a share of the budget | lasted, but out of memory in the catch-up, in two runs of two |
| 96 MB | 16,000 to 20,000 | also streams and relays | lasted and caught up, in two runs of two |
| 160 MB | 56,000 | the same | out of memory within 10 s of the hang |
| 256 MB | 75,000 | nothing | out of memory within 10 s of the hang |
| 256 MB, with `memory_mb=64` | 86,000 | nothing | lasted through a hang of 30 s and caught up, in one run |

**With a heap of 160 MB or more.** Heap dumps at 256 MB showed three more causes.

4. The previews' feeds waited only when the previews were beyond their own allowance. The exact shards should make room for that, but can't while the disk is behind. A budget of 128 MB held 188.
5. A table of ids grows ahead, by how little of two horizons its pages span. A preview gives up its pages, so its tables always grew 4.5 times in one step, and all at about the same time.
6. Up to 75 MB were in no budget: the journal's cache, the copies that spills make, spare pages, the relays and the JVM. With the slack, and the events that are on their way when feeds stop, half of such a heap is too little for that.

The fixes:

4. A preview's feeds get no credit while the node is half of its slack over the budget and an exact shard waits for a spill. No spill needs a preview, so they can't wait for each other. The exact shards' own feeds wait only at the whole slack.
5. A preview's tables do not grow ahead.
6. The budget is at most five ninths of what the heap has beyond 80 MB. That is less than half of a heap under 800 MB.

The same trial, on four cores, with a hang of 40 or 50 s:

| Heap | Events a second before the hang | Fixes | Outcome |
|---|---|---|---|
| 256 MB | 35,000 | none | two nodes out of memory |
| 256 MB | 38,000 | 4 | two nodes out of memory |
| 256 MB | 46,000 | 4, and a preview that had waited for 3 s was closed | two nodes out of memory. The hung jobs still held the closed preview, which was then in no budget. This was taken out |
| 256 MB | 62,000 | 4 and 6 | one node out of memory |
| 256 MB | 64,000 | all | lasted and caught up. One node had 17 full collections, and up to about 225 MB in use |
| 256 MB | 43,000, on a much busier machine | all | lasted, but one node out of memory in the catch-up |
| 512 MB | 58,000 | all | lasted and caught up |
| 160 MB | 57,000 | all | lasted and caught up |

Fixes 4 and 5 without 6 were not tried.

**What is left.** With all fixes, every node lasted through the hang in four runs of four, but in one of them a node ended in the catch-up. It left no usable dump, so the cause is not known, and no test shows it.
The previews stay until the frontier is near, and the jobs that count pairs take a quarter of the budget on top of it, so those are the first suspects.

**Tests.** `PreviewMemoryTest` for causes 1, 2, 4 and 5 and the smallest heap, `ServerHostTest` for 3 and 6, and `TuningTest`.

**Cost.** With several previews, a node gives up old provisional windows sooner, and spills ids sooner. Since they share the allowance, a busy preview makes quiet ones give up their windows sooner too.
In a stall the exact shards spill sooner, and read that back when it ends. A heap under 800 MB gives a smaller budget: 24 MB of 96, 97 of 256 and 240 of 512, where it was half. Such a node also leaves events in the lanes sooner.
While spills are behind in a stall, provisional results fall behind, and producers may be refused, half of the slack sooner. A preview rebuilds its tables of ids more often.
With a heap under 240 MB, an overloaded owner has events refused sooner, and feeds between distant nodes may be slower. None of that was measured.
