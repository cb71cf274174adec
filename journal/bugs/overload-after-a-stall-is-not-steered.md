# An overload soon after a stall delayed all finals by 14 s

**How it showed.** A hold of 16 s was lifted, and finals caught up. Three seconds later one key was flooded. Finals fell 14 to 16 s behind, against 0.3 s without the hold. All counts were right.

**Found by.** An independent tester of the promises, on real processes.

**Cause.** After a stall, an owner reports no wait for as long again, so that the backlog slows no producer. That time ran on when the backlog was gone.
[An earlier fix](catch-up-refuses-events.md) had extended it to all kinds of wait.

**Fix.** An owner's own queue counts again once it has been empty with the owner about as close to the clock as before the stall.
We first ended the excuse for its link and loop too. `StallBacklogTest` refused that, rightly: those also carry other owners' backlogs.

**What remains.** A flood that begins while the owner is still behind is excused with the backlog. So is one that fills only a link.

**Test.** `OverloadDetectorTest.anOwnerThatHasCaughtUpIsExcusedNoLonger`.
