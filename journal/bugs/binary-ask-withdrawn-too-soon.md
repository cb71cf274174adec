# A read that took over 12 s was never answered in the binary protocol

**How it showed.** Found by reading, and shown by its test. The node withdrew an ask 10 s after its wait, and the Java client waits in slices of 2 s. So a long page of pairs ended as unavailable, whatever wait its reader gave.

**Found by.** Not recorded. It is among [the suspects](../suspects/server.md).

**Cause.** The time after which an ask counts as lost left no room for the work.

**Fix.** For reads of a key or a window it is now 70 s after the wait. Polls of a subscription keep 10 s.

**Test.** `ProtocolLimitsTest.anAskWithAShortWaitStaysOpenForAsLongAsItsReaderMayWaitForTheWork`.

**Cost.** Such an ask to a dead owner stays open for a minute longer, unless its client cancels it, as ours does.
