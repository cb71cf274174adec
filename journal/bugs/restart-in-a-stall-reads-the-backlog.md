# An owner that restarts in a stall is not current until it has read the whole backlog

**Open.** No answer is wrong. The other owners answer meanwhile.

**How it shows.** The time from its start until it is ready grows with the length of the stall.

**Found by.** [The work on the owner](../owner-on-columns.md#what-it-did-not-bring).

**Cause.** Only final windows are in the archive. All that has come since the frontier stopped is fetched again, oldest first, and the owner answers only once it has all of it.

**Fix.** Not tried. To answer sooner, it would need a second state that begins in the present, which is what the owner on columns removed to save memory.

**Test.** `SnapshotTest.anOwnerIsCurrentAsSoonAfterARestartInALongStallAsInAShortOne`, which is expected to fail.
