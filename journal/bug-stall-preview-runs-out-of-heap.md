# A stall under load can run an owner with a small heap out of memory

**Open.** One cause is fixed, but it still shows. What is left has no test yet.

**How it showed.** Six nodes with `-Xmx96m` and the default `memory_mb` took about 25,000 events a second. Two holders of a lane were killed.
13 to 23 s later two of the four others ended with `OutOfMemoryError`, in three runs of three. Larger heaps were not tried.

**Found by.** A tester who attacked the fix of preview-counts-resend-again.

**One cause.** Each preview had half of the budget to itself, and a node has a preview for each group. A stand-in has two groups or more.
So the exact shards, with half of the heap, and two previews, with a quarter each, could fill it before any id spilled.

**Fix of that.** A node's previews hold the sum of their usage against one allowance, as its exact shards do.

**What is left.** With that fix, a run that began at about 45,000 events a second still lost one node. One at about 34,000 lost none in 33 s, but its heaps were nearly full, and some reads failed.
The likely cause, from reading: the exact shards and the previews may still take three quarters of the heap, and each may be 16 MB over before the feeds wait for the disk (`MemoryEvictor.MIN_SLACK_BYTES`).
That is more than such a heap has.

**Test.** `PreviewMemoryTest`, for the shared allowance only.

**Cost.** With several previews, a node gives up old provisional windows sooner, and spills ids sooner.
