# The Kafka sink failed with the manual's settings for the default horizon

**How it showed.** With `consumer.override.default.api.timeout.ms=10000`, as the manual says, the task failed at its start: "default.api.timeout.ms must be no smaller than the value of request.timeout.ms".

**Found by.** An independent tester of the clients and connectors, on real brokers, workers and nodes.

**Cause.** The admin client was given the consumer's settings. A consumer accepts that pair, and an admin client does not. The tests with those settings played the worker themselves.

**Fix.** The admin client does not get that setting. Each of its calls has a timeout of its own.

**Tests.** `QuietTopicTest.theSinkRunsWithTheManualsSettingsForTheDefaultHorizon`, on a real worker.

**Cost.** None.
