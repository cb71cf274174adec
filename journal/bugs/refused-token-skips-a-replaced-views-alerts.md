# A source whose token was refused for a while skipped a replaced view's alerts

**How it showed.** The source's token was missing from the cluster file for 10 s. Five payments raised alerts, and the view was replaced. The task stayed `RUNNING`, and the topic lacked all five.

**Found by.** An independent tester of the clients and connectors, on real processes.

**Cause.** The task went on to the next view after any end of its stream but `removed`. A refused token ends a stream too.

**Fix.** It goes on only if its position is past the old view's last window. Any other end fails it, and a restart goes on from its offset. If the cluster does not answer after an end, it connects anew, so a token that is still refused fails it too.

**Test.** `AlertsGapTest.aSourceWhoseTokenWasRefusedDoesNotTakeThatForItsViewsEnd`.
