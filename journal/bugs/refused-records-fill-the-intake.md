# An intake stopped reading once too many refused records waited

**How it shows.** The letters' topic is down, or earlier copies can't be ruled out yet, and a task has 100,000 refused records that also fill its share of the heap. It reads no more. Finals wait, and good records that are a horizon old by the time it goes on are letters too.

**Found by.** Its author, as a limit of the design.

**Cause.** A refused record stays in memory until its letter is committed.

**Fix.** Once they fill 128 MB, or a smaller share of the heap, letters and undecided records go to temporary files (`Overflow`). They come back in the order of their offsets, as those before them leave.
No offset is committed beyond one, so the files need no sync and go with the process. A chunk that can't be read back has its partition read from Kafka again.
The limit goes by bytes, so large records no longer exhaust the heap before there are 100,000.

| Other way | Why not |
|---|---|
| Keep only offsets and reasons | It needs a second consumer, and is still a limit in memory. Retention may delete a record before its letter is written |
| Keep nothing, and read again from the committed offset | A look-up for each good record of the outage, and the first reasons are gone |

**Measured.** On a real broker, with a heap of 256 MB, the letters' topic took nothing while 300,000 bad records came among 1,500 good ones. Finals trailed by up to 11 s, and all 1,500 counted. With 0.4.0 they trailed by 46 s when the run was ended.
Once the topic was mended, each bad record had one letter within 12 s, and in another run all offsets were committed within 18 s.

**Cost.** Refused records lie on the local disk, in files that have no name. With under 256 MB free there, the task still stops as before, and says why.
An undecided record on disk is not looked up until its turn comes. If `keep` has removed its time by then, its letter says that it may have counted.

**Tests.** `OverflowTest`, `LateBacklogTest.aBacklogStillCountsBehindAnyNumberOfRecordsThatCannotBeRuledOutYet` and `WaitingLettersTest.recordsCountHoweverManyLettersWait`.

## A second reading

With a real broker, 128 MB heaps and a topic that took no letter, 189,000 records came: 81,000 malformed, 9,000 late and 99,000 good. Refused ones went to disk, a second process joined, the first was killed, and later the second was stopped beside a third. All good records counted, and each other had one letter.
`LateBacklogTest` keeps its old case without a disk, and adds one with it, so it is as strict.
