# The Java client dropped a signal's amount without a word

**How it showed.** A signal with an amount of 4200 was `Saved`, without the amount. Over HTTP it is `malformed`.

**Found by.** A tester, by reading. A test on real processes then showed it.

**Cause.** The binary format has no place for a signal's amount, so the node never saw it.

**Fix.** `send` refuses such an event as `malformed`. `EventWriter` throws, before it has written anything of it.

**Test.** `JavaClientTest.aSignalsAmountIsRefusedRatherThanDropped`.

**Cost.** None.
