# A new Kafka source that crashed before its first flush left a silent gap

**How it showed.** A worker without exactly-once support wrote ten finals, was killed, and came back once `keep` had passed them. The task went on, the topic lacked 18 finals in its middle, and nothing was logged.

**Found by.** A tester of the clients, on real processes.

**Cause.** The task took "no stored offset" for "nothing written". Such a worker stores offsets only once a minute, [also that of the first progress record](source-stops-after-quiet-time.md).

**Fix.** With `keep`, a new source stores its first offset itself before it hands over any record (`FirstOffset`). Waiting for the worker's flush instead would have let `keep` overtake every new source, which starts at its edge.

**Test.** `FirstOffsetTest`, with a real broker and worker.

**Cost.** It reads six private fields of the worker. A new source that crashes in its first minute now stops if `keep` has passed its first window, even if it had written all that was removed.
