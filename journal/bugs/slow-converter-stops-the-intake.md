# A burst of records with an unknown schema stopped the intake for good

**How it showed.** A producer wrote 5,000 records whose schema the registry lacked. The converter was Apicurio's, and the registry answered in 10 ms.
The offset never moved again, and no letter came. Finals trailed by the horizon, 3 minutes, and lacked all 100 sound records behind the burst. That was so in 2 of 2 runs, and a burst of 100 did no harm.

**Found by.** An independent tester of the clients and connectors, on real processes.

**Cause.** A task converted a whole poll, up to 4,000 records, before it called its consumer again. Each bad one asked the registry twice.
That took longer than `max.poll.interval.ms`, so Kafka refused the task's next commit. The task joined its group again, and got the same poll.

**Fix.** A step converts for a second, deals with those records, and leaves the rest of the poll for the next. The consumer's position counts only once none is left.
A task that waits for a sign that its converter works also tries the records behind, for a second in each step. A wait that has run out does not begin again within the same poll.

| Option | Against |
|---|---|
| Smaller polls, or a longer interval | A slower registry breaks any such numbers |
| Convert the whole poll over several steps, and then send it | Each crash or rebalance would lose all of that work |
| Convert a bad record only once | Its failure may be from an outage that ended before the converter was tried |

**Cost.** A slow poll takes two commits and one new converter for each step. The registry still sets the pace: the same burst now takes about 140 s, and all records count or have their letters.
On crowded cores it took 190 s, which was over the horizon, so 30 of the sound records became letters.

**Tests.** `ConverterOutageTest`: `aPollThatTakesLongToConvertIsCommittedInParts`, and `aSoundRecordBehindSlowOnesShowsThatTheConverterWorks`.

## A second reading

With a real broker and Apicurio's converter, 2,000 bad records lay among sound ones in two partitions. During the burst the intake was killed, a second joined, the first was stopped in order, and the second was paused. All 855 sound records counted, and each bad one had one letter. That was one run.
`TaskFixture.put` goes on until the poll is dealt with, and still ends at the first exception, so the tests that use it are as strict.
