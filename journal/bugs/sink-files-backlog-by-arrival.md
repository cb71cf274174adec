# With its defaults, the Kafka sink misfiled a backlog, and lost records behind a dead worker

**How it showed.** After a pause of 40 s, one final window had 29 payments and 711 likely pairs. The truth was one payment a second, and no pair. In another run, one dead worker left 2,632 of 3,304 records uncounted.

**Found by.** Running the documented settings on workers with Kafka's defaults. The tests had compared only sums over all windows, with long horizons and no rebalance delay.

**Cause.** A record's timestamp became `sent`, which chooses no window. And Connect waits five minutes before it moves a dead worker's task, while the default horizon is 30 s.

**Fix.** See [event time behind Kafka](../event-time-behind-kafka.md).

**Tests.** `PausedSinkTest`, `DeadWorkerTest`, `ShortHorizonTest`, `RecordTimeTest` and `WorkerSettingsTest`.
