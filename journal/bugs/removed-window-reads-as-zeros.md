# A removed window read as zeros while one owner was cut off

**Found by** an independent tester of reads. Both sound owners said "removed", and the Java client gave a provisional sum of 0 for a window whose final had been 1,200.

**Cause.** `HedgedRead` let any answer beat "removed", unless the query was for a subscription's finals. An owner that had been cut off since before the window gave provisional zeros.

**Fix.** An answer that settles nothing loses to "removed". The one exception is a copy that a look-up has found.

**Test.** `HedgedReadsTest.theZerosOfAnOwnerThatIsBehindDoNotHideThatAWindowIsRemoved`.

**Cost.** None.
