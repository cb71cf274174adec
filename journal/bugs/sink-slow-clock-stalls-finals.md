# A producer whose clock was an hour slow stopped all finals behind the Kafka sink

**How it showed.** On a real worker, one record in 3 s came from a clock that was an hour slow, on a partition that had no others. Each was a dead letter, and the frontier stood still for as long as they came, 40 s.

**Found by.** A second reader of the sink.

**Cause.** Since [sink-overlooks-late-records](sink-overlooks-late-records.md), a `past-horizon` record showed that its partition was behind. That cost was small while few sinks had a hold, but now it is the default.

**Fix.** Such records say nothing about progress, since no hold could save them. A backlog in Kafka is still covered, because no hold passes the moment up to which its partition has been read.

**Test.** `HoldProgressTest.aClockThatIsOverAHorizonSlowDoesNotStopTheHold`.

**Cost.** The hold waits for a producer that is catching up only once that is less than a horizon behind. Until then, more of its records grow late.

**What it can't do.** A clock that is slow by less than a horizon looks like such a producer, and still delays finals by its error.
An independent tester of the clients and connectors saw finals 27 s late with a clock 20 s slow. No fix is possible without a loss: a producer that is 20 s behind writes the same records at the same moments,
and a hold that moved on would [make dead letters of them all](sink-overlooks-late-records.md). `StreamProgressTest.aSlowClockWithAPartitionToItselfDelaysNoFinals` asks both of one stream, and the second is expected to fail.
