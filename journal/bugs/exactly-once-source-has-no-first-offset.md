# An exactly-once source forgot with which view it had begun

**How it showed.** A new source without a progress topic was stopped before its first alert, and its view was replaced. The old view's alert never reached the topic. With that topic, the same happened if `transaction.boundary=interval` and the worker was killed within the first interval.

**Found by.** Reading, and then a run on real brokers, workers and nodes.

**Cause.** Such a worker stores offsets only as it commits records, and [the first offset](restarted-source-skips-a-replaced-views-first-window.md) was left to it.

**Fix.** The task writes that offset in a transaction of its own, with the worker's producer, before it hands over any record. No other transaction is open then, and a fenced task can't commit it.

**Test.** `ExactlyOnceStartTest`, with a real broker and worker.

**Cost.** It reads two more private fields of the worker.
