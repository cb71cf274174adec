# The Kafka sink committed an old topic's offset on the topic that was made again, and skipped records

**How it showed.** A task had begun at offset 300. Its worker stood still with one record in its last fetch, while the topic was deleted and made again. The new topic's committed offset was then 300.
The worker was killed before its next commit, and 280 records neither counted nor were dead letters. That broke P101.

**Found by.** A tester who attacked the fix of [sink-paused-worker-counts-dead-letters](sink-paused-worker-counts-dead-letters.md), on real processes.

**Cause.** Kafka deletes a topic's offsets with it. Where there was none, the task's own commits took the first offset that it had been given, and later ones repeated that.

**Fix.** If a partition had a committed offset and now has none, the task commits 0. And when a record comes from before the committed offset, the task lowers that before it sends anything.

**Tests.** In `RefusalNotesTest`, `aRecordOfADeletedTopicCommitsNoOffsetBeyondTheNewOnesStart` and `anOffsetThatHasLandedOnANewTopicIsTakenBackBeforeItsFirstRecordIsSent`.

**Cost.** One more commit when a consumer goes back.

## What that left open

**How it showed.** The worker's own commit landed on the empty new topic, and the worker was killed before the first new record: 160 of 600 records counted.
It did not even take a crash. If the new topic had grown past the consumer's position while the worker stood still, the consumer read on from there: 120 of 420 counted.

**Cause.** Neither a commit nor a consumer's position says which topic of that name it means.

**Fix.** The task keeps the id of the topic that each partition's offsets belong to, and writes it into the metadata of every commit, the worker's too. It begins with the id in the committed offset.
Before it uses a poll, it compares that with the id by which the consumer fetches. If they differ, it drops the poll's records of that partition, has the worker seek to 0, and commits 0 until records come from there.
An offset without an id stands, as an operator's does. So does one from another Kafka cluster, since MirrorMaker copies the metadata with an offset that it translates.

**Tests.** `ReplacedTopicTest`, on a real worker. `NewTopicTest.noOffsetIsCommittedPastTheStartOfANewTopicUntilItIsReadFromThere`. In `RefusalNotesTest`, `anOffsetThatLandsOnATopicThatWasMadeAgainSendsTheNextTaskToItsStart`
takes the place of the test that was expected to fail. That one required that the old offset never lands, which only the broker could ensure.

**Cost.** About 65 more bytes in each offset's metadata, which earlier versions overlook. The id comes from the consumer's own metadata, so it needs no request and no right. A fresh backlog of 300,000 records took 15.1 s, and 15.3 s before (medians of six runs on a busy machine).
Records of the deleted topic that were polled but not yet sent are dropped with it. A broker that still gives the old id has the partition read once more, and those records count once.
