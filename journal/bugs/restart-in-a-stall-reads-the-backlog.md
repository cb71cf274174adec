# An owner that restarts in a stall is not current until it has read the whole backlog

**Fixed.** No answer was wrong. The other owners answered meanwhile.

**How it showed.** The time from its start until it was ready grew with the length of the stall.

**Found by.** [The work on the owner](../owner-on-columns.md#what-it-did-not-bring).

**Cause.** Only final windows are in the archive. All that had come since the frontier stopped was fetched again, oldest first, and the owner opened its feeds only once it had all of it.

**Fix.** It [opens its feeds first](../listening-while-catching-up.md), and is ready once it has all that is final. It still copies the backlog, but afterwards.
Until then it sends reads of provisional results to the other owners, and is not whole.

**Test.** `SnapshotTest.anOwnerIsCurrentAsSoonAfterARestartInALongStallAsInAShortOne`.
