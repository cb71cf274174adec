# After a quiet time longer than `keep`, a restarted Kafka source stopped

**How it showed.** With `keep=15s`, a source wrote one final and ran on, up to date, while no event came. When it was restarted after `keep` had passed that final, its task failed:
"The finals from window … on are wanted, but the cluster keeps only those from …". The gap was empty. And a source that had written no final yet had no offset, so it started again at the oldest window, and said nothing of a real gap.

**Found by.** The independent review of b356b388, by reading, in its report of [tail-of-quiet-key-ends-with-keep](tail-of-quiet-key-ends-with-keep.md).

**Cause.** The offset was the window and key of the last final, since Connect stores one only with a record. After a restart the task could not tell empty windows that it had seen from windows that it had missed.

**Fix.** If the cluster has `keep`, the task writes a record to a topic of its own as it starts, and whenever its offset is a minute (or a sixteenth of `keep`) behind. That record's offset is the first window that is not complete.
In the finals' topic such records would have broken its readers.

**Tests.** `SourceStartTest.aSourceThatWasUpToDateRestartsAfterAQuietTimeLongerThanKeep` and `aSourceThatHasWrittenNoFinalYetStillNoticesAGap`.
A real worker with exactly-once support, restarted after 40 quiet seconds, also went on and wrote each final once.

**Cost.** With `keep`, a source needs a second topic, `tidemark.progress.topic`. If Kafka neither has nor makes it, the worker waits for it, and writes no finals meanwhile.
