# The hold of a deleted topic stopped all finals for a horizon

**How it showed.** One of a sink's two topics was deleted. The task went on polling, but finals had not come when the test gave up after 280 s. The horizon was 10 minutes.

**Found by.** The first run of `DeletedTopicTest`, which was written for [another stall](sink-stalls-when-another-topic-is-deleted.md). It was the first test of a deletion with a hold.

**Cause.** A task leaves a partition's hold for that partition's next task. A deleted partition has none, so its hold stood until it lapsed.

**Fix.** As a task gives up partitions, it asks a broker which of them are gone, and lifts their holds on all its nodes. The consumer's own metadata may be too old to tell.

**Test.** `DeletedTopicTest`.

**Cost.** One more call in each rebalance, of at most 5 s. If it fails, or the worker is dead just then, the hold still lapses by itself. That delays finals, and loses nothing.
