# The Kafka sink counted the records of aborted transactions

**How it showed.** With a real broker and worker, a producer aborted a transaction with 1 cent, and committed one with 10. The finals said 11.

**Found by.** Reading the documented configuration. A test on real processes confirmed it.

**Cause.** A sink's consumer is `read_uncommitted` unless the worker or the connector's configuration says otherwise. The documented one did not, and nothing checked.

**Fix.** A connector can't set its own consumer's isolation. So the task fails as it starts unless that is `read_committed`, and names the setting. The documented configuration has it.

**Test.** `AbortedTransactionTest`.

**Cost.** A sink that was configured without it no longer starts until `consumer.override.isolation.level=read_committed` is added, even if its topics have no transactions.
An open transaction keeps back all later records of its partition, and those that wait longer than the horizon become dead letters.
