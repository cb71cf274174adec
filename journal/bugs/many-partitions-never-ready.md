# With 4,096 partitions a cluster never got ready

**How it showed.** Three idle nodes with `partitions=4096` kept their loops busy all the time, and did not even answer `/v1/status`.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** Each time that a frontier was passed on, the memory of all the node's shards was added up once for each shard.

**Fix.** `ShardGroup.passOn` adds it up once.

**Test.** `ManyPartitionsTest`.

**Cost.** Nothing.
