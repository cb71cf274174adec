# The Kafka sink committed an old topic's offset on the topic that was made again, and skipped records

**How it showed.** A task had begun at offset 300. Its worker stood still with one record in its last fetch, while the topic was deleted and made again. The new topic's committed offset was then 300.
The worker was killed before its next commit, and 280 records neither counted nor were dead letters. That broke P101.

**Found by.** A tester who attacked the fix of [sink-paused-worker-counts-dead-letters](bug-sink-paused-worker-counts-dead-letters.md), on real processes.

**Cause.** Kafka deletes a topic's offsets with it. Where there was none, the task's own commits took the first offset that it had been given, and later ones repeated that.

**Fix.** If a partition had a committed offset and now has none, the task commits 0. And when a record comes from before the committed offset, the task lowers that before it sends anything.

**Tests.** In `RefusalNotesTest`, `aRecordOfADeletedTopicCommitsNoOffsetBeyondTheNewOnesStart` and `anOffsetThatHasLandedOnANewTopicIsTakenBackBeforeItsFirstRecordIsSent`.

**Cost.** One more commit when a consumer goes back.

**What it can't do.** A commit does not say which topic of that name it means. If the topic is made again just as the task or the worker commits, as any sink's does, the old offset stands until the first new record comes. A crash before then skips records.

**Still open.** `RefusalNotesTest.aTopicThatIsMadeAgainDuringACommitGetsNoOffsetOfTheOldOne` is expected to fail. No fix for that has been built.
