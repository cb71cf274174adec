# In a rolling restart, status said that a region was away

**How it showed.** Four nodes were restarted in turn. For some seconds after each, while all answered, status and `members list` said that a node "stands in for a region that is away", and named `members remove --gone`.

**Found by.** A tester, on real processes.

**Cause.** That was said if all the nodes that it stood in for were away with their regions, which is also true of none. A stand-in stays a moment after its node is back.

**Fix.** That case has its own words (`Series.prospect`). What is copied has not changed.

**Test.** `HistoryTest.aStandInThatStaysAfterItsNodeIsBackBlamesNoRegion`.

**Cost.** None.
