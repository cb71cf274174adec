# A node without partitions gave more credit than its budget had

**Found by.** `./tidemark simulate --cold --disasters --seeds 93` at 4d384f5c: `MEMORY_BOUNDED`, with 15 times 32 KB for feeds under a ceiling of 261 KB. The cold store had no part in it.

**Cause.** The least credit of a stream is the sink's assured share, divided by its streams that bring events. With none, each stream got all of it. No events come on those streams, so only the count was wrong.

**Fix.** The share is divided by the rows. `FeedBudgetTest` has the case.
