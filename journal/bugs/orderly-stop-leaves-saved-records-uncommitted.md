# Records counted twice after a transform was changed as the manual says

**How it showed.** Under load with 1% malformed records, the connector was stopped six times, and each time got a transform that took ids from another field. 178,695 payments counted 182,847 times.

**Found by.** Reading, and then a run on real brokers, workers and nodes.

**Cause.** No offset passes a refused record until it has been looked up and Kafka has its letter. A task that stopped waited for neither, so all that it had saved since that record came again, under new ids.

**Fix.** A task that is stopping gives its look-ups and letters up to 2 s before its last commit. Then 170,775 payments counted 170,775 times.

**Test.** `TransformsTest.aTaskThatStopsCommitsPastARecordThatItHasJustRefused`.

**Cost.** A stop may take 2 s longer.

**What it does not cover.** [A crash, or a look-up that takes longer.](sink-changed-transform.md)
