# With `transaction.boundary=interval`, a dropped view's last alerts never reached Kafka

**How it showed.** The task failed right after a drop, as it should. But one raising alert and both closing ones were missing for `read_committed` consumers, also after a restart.

**Found by.** An independent tester of the clients and connectors, on a real worker.

**Cause.** A worker aborts the open transaction of a task that fails, and each restart failed again before its interval had ended. The source of finals had the same fault at a gap.

**Fix.** With that boundary, both sources keep any failure back, and give no more records, until the worker has reported their last record as committed. With the default boundary the worker has committed before it polls again.

**Cost.** The failure shows up to one interval later. The log has it at once.

**Test.** `IntervalBoundaryTest`.
