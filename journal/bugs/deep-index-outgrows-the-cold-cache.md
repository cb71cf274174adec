# A reader fetched the whole index again for each block of the cold store

It took an index of seven levels and a cache of a few kilobytes. With the usual sizes, 13 months take three levels, so it has shown only in the simulator.

**Found by.** `./tidemark simulate --seeds 5215 --cold` at 48c0db3ce: node 5 did not show its logs whole within 30 s.

**How it showed.** The node was whole. The check reads all of its lanes, most of them from the store. Those reads took 0.3 s each until 97 s, and then 10 s, the most that the simulation charges a job.
We logged their requests: 3,240 to 11,520 in one job, with the same nine over and over.

**Cause.** However small it is, the cache of `ColdStore` is to keep the way down to one block, for which it had eight places. This seed has pages of two references, so the 130th upload made a seventh level.
With the piece's index and its blocks, the way then had nine steps, and each pushed out the one that was needed next.

**A wrong guess.** We first suspected the copy to a node that had joined from a far region.

**Fix.** The least number of places grows with the highest page that has been read. Up to six levels nothing changes.

**What is left.** With only this change the seed shows its logs whole, and then overruns the later limit for storing all, which is [an open bug](reading-finals-seed-92008.md).

**Test.** `ColdUploadTest.theSmallestCacheHasTheWayDownADeepTree`.
