# With `transaction.boundary=interval`, a dropped view's last alerts never reached Kafka

**How it showed.** The task failed right after a drop, as it should. But one raising alert and both closing ones were missing for `read_committed` consumers, also after a restart.

**Found by.** An independent tester of the clients and connectors, on a real worker.

**Cause.** A worker aborts the open transaction of a task that fails, and each restart failed again before its interval had ended. The source of finals had the same fault at a gap.

**Fix.** With that boundary, both sources keep any failure back, and give no more records, until the worker has reported their last record as committed. With the default boundary the worker has committed before it polls again.

**Cost.** The failure shows up to one interval later. The log has it at once.

**Test.** `IntervalBoundaryTest`.

## A second reading

The reproduction still failed in three of four runs, and was itself wrong. It wanted exactly four alerts, but an event whose stamp reaches over a window's edge is `possible` first, which makes five or six.
Its replacement compares the topic with the node's own stream of alerts. That held for six connectors on three brokers: five had the interval, one of those with a transform that drops progress records, and three had such extra alerts.
`IntervalBoundaryTest` was content with any one closing alert. It now wants both keys' raising and closing alerts, each once.
