# With 33 MiB of statements, a second accepted loss could never be recorded

**Found by.** A tester of the known bugs, who looked for other writers that exceed their readers' limits, at a7b1cbc49.

**How it showed.** Each node installed the second record, restarted its engine, found `losses/records` damaged, got the first record from a peer, and began again, every 8 s.

**Cause.** Each record had its own copy of all accepted changes, and only 64 MiB of the file were read. A notice to a peer had one copy more, and a message has at most 128 MiB, so reading the file whole would only have moved the limit.

**Fix.** Files are read whole. And within one file, message or cold document, a list of changes refers to the one before it for all that they share (`ChangeLists`), so any number of records has the history once.
Lists without a reference have their old bytes, so one reader opens both. See [the design](../a-long-history.md).

**Cost.** The formats of `losses/records`, of descriptions and of peers' messages have risen.

**Test.** `LongHistoryTest.theRecordsOfSeveralLossesHaveItOnce`.

## A second reading

An independent tester left three nodes of 0.4.0 in this loop, with 34 MiB, and started the new build on them. All were whole after about 20 s, with no further command. Both losses' windows were `incomplete`, `losses/records` had 34 MiB, a further statement was accepted, and the audit passed.
