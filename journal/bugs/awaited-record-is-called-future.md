# A record under 5 s ahead could get an `in-the-future` letter after the intake had waited for it

**How it showed.** The task waited by one reading of the clocks, and then judged by another. If that was over 250 ms behind, the record was refused.

**Found by.** An independent tester of the clients and connectors, by reading.

**Cause.** Each reading comes from whichever holder answers first, and their clocks may differ by more.

**Fix.** A record that the task has waited for is sent. If the node with the hold finds it early, the task tries again, as it did before. That costs nothing.

**Test.** `FutureRecordsTest.aRecordThatWasWaitedForIsSentThoughTheNextReadingIsEarlier`.
