# The Kafka sink lifted a partition's hold on the word of one broker

**How it showed.** Only in a test that plays the broker, and not on real ones. A task gave up a partition with a backlog, its broker called the topic unknown, and the task lifted the hold.

**Found by.** A second reader of the fix of [sink-hold-of-deleted-topic-stalls-finals](sink-hold-of-deleted-topic-stalls-finals.md).

**Cause.** A broker that is cut off from its controller says the same of a new topic as any broker says of a deleted one.

**Fix.** The group must also have no offset for the partition. A task commits just before it gives one up, and Kafka removes the offsets of a deleted topic.

**Test.** `HoldHandOverTest.aHoldIsNotLiftedOnTheWordOfABrokerThatHasYetToHearOfItsTopic`. `DeletedTopicTest` shows that a real deletion still lifts the hold.

**Cost.** If the group's coordinator hears of a deletion late, the hold is left to lapse. That delays finals, and loses nothing.
