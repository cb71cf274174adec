# A stall under load ran owners out of heap

**How it showed.** Six nodes with `-Xmx96m` and the default `memory_mb` took about 25,000 events a second. Two holders of a lane were killed.
13 to 23 s later two of the four others ended with `OutOfMemoryError`.

**Found by.** A tester who attacked the fix of preview-counts-resend-again.

**Cause.** Each preview had half of the budget to itself, and a node has a preview for each group. A stand-in has two groups or more.
So the exact shards, with half of the heap, and two previews, with a quarter each, could fill it before any id spilled. This is from reading and from the test; no heap dump was taken.

**Fix.** A node's previews hold the sum of their usage against one allowance, as its exact shards do.

**Test.** `PreviewMemoryTest`.

**Cost.** With several previews, a node gives up old provisional windows sooner, and spills ids sooner.
