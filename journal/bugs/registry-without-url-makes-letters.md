# Sound records became letters in a registry's outage, if no setting of their converter was a URL

**How it showed.** An intake started while its registry answered 503 for 12 s. The converter named that by host and port. All 20 records of that time were `malformed` letters.

**Found by.** An independent tester of the clients and connectors, on real processes.

**Cause.** A converter without `://` in its settings was taken to have no registry, until it had read a record.

**Fix.** Only Kafka's own converters are taken to have none. The tester also saw, by reading, that one record with an old timestamp ended the wait of its whole batch. Now only a record that can still count does.

**Cost.** With any other converter, a task whose first record is bad delays finals until a sound one comes, or for `tidemark.max.pause.ms`. `WorkerVersionsTest` relied on the guess, and now follows its bad record with one that the converter reads.

**Tests.** `ConverterOutageTest`, whose converter no longer has a URL, and its `aRecordThatIsLateAlreadyDoesNotEndTheWaitOfOthers`.
