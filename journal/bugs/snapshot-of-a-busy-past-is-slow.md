# An owner that returned after a flood stayed unready for long

**How it showed.** In seed 4509403 of 8482ce9b, an owner was not ready 30 s after the last fault.

**Found by.** The simulation.

**Cause.** Its snapshot was slow, and not stuck. Chunks grew only with the present rate of events, which was nil. So 67 s of a busy past came in chunks of the least size, one in each round trip.

**Fix.** Chunks also grow while the copy gains under four seconds of history in a second. With only growing chunks added, that seed's copy took 27.5 s, and the seed passed. Its overloaded machines are the likely reason for the rest.

**Test.** `SnapshotTest.aBusyPastIsCopiedFasterThanItCameThoughThePresentIsIdle`: 13.8 s before, and 3.2 s now.
