# A producer whose clock was 4.8 s fast stopped all finals behind the Kafka sink

**How it showed.** On a real worker, 100 records a second came from a clock that was 4.8 s fast. All counted, but the frontier stood still for the whole minute of the run.

**Found by.** A second reader of the sink.

**Cause.** The task slept in each poll until its last record was due. `EndOffsetWatch` takes a gap of over 4 s for an outage that it may have missed, and then waits 4 s more. So no answer of Kafka's ever counted.

**Fix.** The task goes on asking Kafka while it waits. It still reports progress only once the poll is dealt with. In the same run the frontier was then 10 to 14 s behind.
Waiting only for records under 4 s ahead would have made dead letters of the others.

**Test.** `HoldProgressTest.aClockThatIsAlmostFiveSecondsFastDoesNotStopTheHold`.

**Cost.** None.
