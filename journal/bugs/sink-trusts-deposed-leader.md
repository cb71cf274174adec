# The Kafka sink trusted a leader that did not know that it was deposed

**How it showed.** With two real brokers, a partition's leader was cut off from the controller, but not from the worker. The other broker took over, and a producer wrote a stamped record to it.
The sink's hold went on following the clock, and the record's window became final without it.

**Found by.** A tester who attacked the fix of [sink-takes-unreachable-broker-for-silence](sink-takes-unreachable-broker-for-silence.md), on real processes.

**Cause.** The sink takes a partition as read up to the moment at which it asked for its end. The deposed leader goes on answering with the end that it had,
and with metadata that names itself. So neither the consumer nor the sink's admin client learns of the new leader, and the partition looks idle.

**Fix.** An end offset comes with its leader's epoch, and a new leader knows its own epoch before it takes a record. So with each question, `LeaderEpochs` asks every replica that could be elected
(those in sync, and Kafka's eligible leader replicas) for its metadata. The answer counts only if all of them reply, and the latest epoch among them is the end's. Otherwise the holds stay, and the log says why.

`describeMetadataQuorum` would have needed a right on the whole Kafka cluster. A shorter `metadata.max.age.ms` helps only if the consumer happens to ask the other broker.

**Tests.** `DeposedLeaderTest` has two real brokers and a real worker, and cuts the leader's link to the controller. Without the fix the record was missing from its final. With it the record counts,
whether the link heals or that broker is killed. `StreamProgressTest.aLeaderThatDoesNotKnowThatItIsDeposedHidesNoBacklog` is the quick one.

**Cost.** Up to ten times a second, each task with a hold also describes its topics, and fetches their metadata from each such replica. It needs no further rights. Finals now also wait, by up to a horizon,
while a follower that is in sync does not answer the worker (a dead one, until Kafka drops it after about 9 s), and while fewer than `min.insync.replicas` are in sync.
This takes three round trips, and a silent partition counts as caught up only if they take under 1 s together.
Kafka's public calls can't choose the broker, so the sink uses a private method of the admin client. In a version without it, finals run a horizon behind.

**What it can't do.** The horizon still applies: the worker's consumer may stay with the deposed leader for as long as that runs, and records that wait longer are `past-horizon`.
With `unclean.leader.election.enable`, a replica that was not asked can be elected.
