# The Kafka sink took one unreachable broker for a silent partition

**How it showed.** A task with `tidemark.hold.ms` read from two brokers, and one of them was dead for some seconds. The hold moved on, and a stamped record that had waited on that broker was not counted.

**Found by.** Not recorded. It was left after the fix of [sink-pause-looks-like-silence](sink-pause-looks-like-silence.md).

**Cause.** The sink guessed from its polls whether a silent partition was caught up: by its other records' timestamps, and by one count of fetches for all brokers.
It is the cause of [sink-restart-passes-unread-partitions](sink-restart-passes-unread-partitions.md) and [sink-pause-looks-like-silence](sink-pause-looks-like-silence.md) too.

**Fix.** Evidence takes the place of those guesses. `EndOffsetWatch` keeps asking the leaders for the partitions' end offsets. Once the consumer's positions have passed an answer,
every record still to come was appended after the question, and no partition's progress goes beyond that moment. While a broker does not answer, and for 4 s more, no silence counts.

Connect offers a task neither positions nor the brokers' addresses, so `WorkerOffsets` reads the worker's private fields. The consumer's metrics would not do: its lag on a partition
keeps its last value while the broker is away. Nor would the offsets of delivered records, since a transaction's marker is never delivered.

**Tests.** `LostBrokerTest`, with two real brokers, and `StreamProgressTest.aPartitionWhoseBrokerIsUnreachableIsNotTakenAsCaughtUp`.

**Cost.** Each task with a hold has a Kafka admin client, which asks for end offsets up to ten times a second. While a partition has no leader or an open transaction, finals wait, by up to a horizon.
In a worker without those fields they always do, and the log says why.
