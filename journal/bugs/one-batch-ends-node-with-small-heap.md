# One allowed batch ended a node with a small heap

**How it showed.** An idle cluster of three was sent one `POST /v1/events` at a time. The node that took it ended with `OutOfMemoryError` by the third batch:
15 MB of JSON did it at `-Xmx128m`, 22 MB at 160 and 200 MB, and batches of 6 MB half a second apart at 96 MB.

**Found by.** A tester who attacked the fixes for small heaps.

**Cause.** `request_bytes` was at least 64 MB whatever the heap, so that the largest body would fit. A small heap does not have that much to spare.

**Fix.** Of a heap under 240 MB, requests get an eighth, as they do of a large one, but at least 12 MB, so that a token's share takes the largest frame.
The line is not at 256 MB because some collectors report a little less than `-Xmx`.

**Test.** `ClientLimitsTest.requestsGetAnEighthOfASmallHeapAndTheLargestFrameStillFits`. Clusters of three were also sent 17 batches, from 110,000 events down to 1,000,
half a second apart, with ids and keys of 64 characters. All nodes lived, in one run for each heap:

| Heap | Smallest batch that got 413 | Largest that was let in |
|---|---|---|
| 96 MB | 24,000 events | 18,000 |
| 128 MB | 30,000, once in three | 30,000 |
| 160 MB | 50,000 | 38,000 |
| 200 MB | 50,000 | 38,000 |

The edge is not sharp: a body's buffer doubles as it arrives, and is charged in full. The Java client passed `bench` on six nodes of 96 MB, at 2,000 events a second, with nothing shed.

**Cost.** With a heap under 240 MB, a batch of several MB of JSON may get 413 and must be split, and fewer requests fit at once. The Java client gathers 128 KiB. No format changes.

**Not changed.** `reply_bytes` keeps its 64 MB, since reading a window by pages needs 36 MiB. Whether unread replies can exhaust a small heap was not tried.
