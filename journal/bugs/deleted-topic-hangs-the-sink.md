# A topic that was deleted during a rebalance hung the sink

**How it showed.** A topic's broker was down in a rebalance, and the topic was deleted. The task stayed `RUNNING` and never read again. After the horizon, other topics' payments were missing from finals.

**Found by.** An independent tester of [the fix that caused it](broker-down-in-a-rebalance-fails-the-sink.md), before any release had that.

**Cause.** The task asked for the partition's position for ever, from inside the rebalance, where the consumer can't begin another.

**Fix.** It waits 5 s, and then ends the rebalance without those partitions. The task opens them later, as it does those that a pause makes the worker skip.

**Test.** `BrokerDownInRebalanceTest`, with the topic deleted.
