# The Kafka source stalled without its progress topic, and did not say why

**How it showed.** With `keep`, a broker that makes no topics by itself, and no topic `finals-progress`, the source wrote no final. The log had only the producer's warnings about metadata.

**Found by.** Not recorded. It came with the fix of [source-stops-after-quiet-time](source-stops-after-quiet-time.md).

**Cause.** The source [writes a progress record](source-stops-after-quiet-time.md) as it starts. The worker waits for that record's topic for ever, and does not call the task meanwhile.

**Fix.** `ProgressWatch` logs an error every 10 s while the worker has not got past such a record. It names the topic and the setting. Connect gives the task no way to fail there, so it is still shown as running.

**Test.** `MissingProgressTopicTest`, with a real broker and worker, and `ProgressWatchTest`.

**Cost.** Nothing.
