# A source that restarted before its first window ended skipped a replaced view

**Found by** an independent tester of clients, on an exactly-once worker. Within its first step of 40 s, a view was replaced and the task restarted. The old view's alert never reached the topic.

**Cause.** A source had no offset until its first record, and not even progress comes before a window ends. The next task took itself for new, and began with the newest view.

**Fix.** A new source stores an offset as it subscribes.
That offset says that nothing has been read yet, so the source may still move on to the oldest window that `keep` has left.

**Test.** `AlertsStartTest.aSourceHasAnOffsetBeforeItsFirstWindowEnds`.

That left [an exactly-once source without a progress topic](exactly-once-source-has-no-first-offset.md).
