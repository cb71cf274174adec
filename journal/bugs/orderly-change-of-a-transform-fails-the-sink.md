# A harmless change of a transform failed a healthy sink

**How it showed.** A task took 1,000 records a second, 1% of them malformed. A new `ReplaceField` that matched nothing failed it in 2 of 2 runs, and all finals waited for the operator.

**Found by.** An independent tester of the Kafka sink.

**Cause.** Since 93367c6b, a task failed if uncommitted records had been sent under other transforms. The last polls' malformed records still await their look-ups at an orderly stop, so the offset stayed behind.

**Fix.** That note, and its commit in each poll, were undone before any release had them. So [sink-changed-transform](sink-changed-transform.md) is open.

**Test.** `TransformsTest.aHarmlessChangeFailsNoTaskThoughTheLastOneLeftRecordsUncommitted`.
