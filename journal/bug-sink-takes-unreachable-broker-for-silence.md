# The Kafka sink takes one unreachable broker for a silent partition

Open. It was found by reading, and has not been run with real brokers.

**How it shows.** A task with `tidemark.hold.ms` reads from several brokers, and can't reach one of them for longer than that. Its hold moves on with the other partitions.
The stamped records that waited on that broker can then be refused with `frontier-passed`: they become dead letters, or stop the task.

**Cause.** `StreamProgress` takes a partition that has been silent for a while as caught up, as long as the consumer fetches. It learns that from `fetch-total`, which is one number for all brokers.

**What was tried.** That number [fixed the case](bug-sink-pause-looks-like-silence.md) in which the consumer fetches nothing at all. Nothing was tried for one broker.

**Test.** `StreamProgressTest.aPartitionWhoseBrokerIsUnreachableIsNotTakenAsCaughtUp`, an expected failure: 10 s after the cut, the hold is 8 s past the backlog.
Its polls are just those of an idle partition, which is the bug. A fix must tell `StreamProgress` which partitions were fetched, and the test must then do so too.
