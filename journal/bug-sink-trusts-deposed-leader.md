# The Kafka sink trusts a leader that does not know that it is deposed (open)

**How it showed.** With two real brokers, a partition's leader was cut off from the controller, but not from the worker. The other broker took over, and a producer wrote a stamped record to it.
The sink's hold went on following the clock, and the record's window became final without it.

**Cause.** The sink takes a partition as read up to the moment at which it [asked for its end](bug-sink-takes-unreachable-broker-for-silence.md). The deposed leader goes on answering with the end that it had,
and with metadata that names itself. So neither the consumer nor the sink's admin client learns of the new leader, and the partition looks idle.

**What was tried.** `consumer.override.metadata.max.age.ms=500` changed nothing. Kafka's clients can't be told which broker to ask who leads, and an end offset does not say which broker gave it.
The controller knows which brokers it has lost, through `describeMetadataQuorum`, but that needs a right on the whole Kafka cluster, which the sink does not ask for. That way was not tried.

**Test.** `StreamProgressTest.aLeaderThatDoesNotKnowThatItIsDeposedHidesNoBacklog`, which is expected to fail.
