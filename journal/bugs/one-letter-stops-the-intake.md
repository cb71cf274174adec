# One letter that could not be written stalled all finals, and made good records late

**How it showed.** The intake had made its letters' topic with one replica, and that broker was stopped for 140 s. After one bad record, finals trailed by the whole horizon, and over a tenth of the punctual records never counted.

**Found by.** An independent tester of the clients and connectors, with three brokers.

**Cause.** Letters were written on the task's only thread, and each failure was taken for a commit without an answer. So the task blocked for 5 s, dropped the partition, and read it again, for ever.

**Fix.** Letters go into their transaction in the background, and [the offsets join only once Kafka has them](../intake-keeps-counting.md#letters). Until then a failure is a certain abort, which costs only another try.
The same now holds for a topic that can't be made, for a missing right on it, and for a letter that is too large, which used to end the intake. Such a letter holds up only its own partition's offset.
A new topic gets three replicas, if there are as many brokers.

**Cost.** A letter that is too large no longer fails the task, so it shows only in the log and in the group's lag. A task that gives a partition up waits up to 5 s for letters that can't be written. [Too many waiting letters](refused-records-fill-the-intake.md) still stopped a task.

**Tests.** `WaitingLettersTest`, and with three real brokers `IntakeFaultsTest.finalsGoOnWhileTheOnlyBrokerOfTheLettersIsStoppedAndANewTopicGetsThree`.
`KafkaCommandTest` required the command to end at a letter that is too large. It now requires that the offset stays before the record, that later records count, and that the letter comes once.

## A second reading

On three brokers, a letter was too large for about 90 s, while its partition moved between two intakes that were cut off and paused. Records went on counting. Once the topic took the letter, each of 672 bad records had just one. That was one run.
