# A source that had only stored its start skipped what `keep` had removed

**How it showed.** A new source was stopped before its view's first window ended. A payment raised an alert, and `keep` passed it. The source resumed as `RUNNING`, and wrote `complete_before` beyond that alert.

**Found by.** An independent tester of the clients and connectors, on real processes.

**Cause.** A source that has read nothing may move on to the oldest window that is kept. [Its first offset](restarted-source-skips-a-replaced-views-first-window.md) kept that right for ever.

**Fix.** That offset says when the source began, and is stored again whenever it moves on. After its first minute, or half of `keep` if that is less, it leaves out only windows that ended before it began. That holds for a running task too.
To end the right at any restart would be simpler, but would fail a new source of an old view in its first rebalance.

**Test.** `AlertsGapTest.aSourceThatHasOnlyStoredItsStartNoticesAGap`.

**Cost.** The time is the worker's, so a clock that is far off moves that limit.
