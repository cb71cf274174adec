# With wide stamps, a loss of several lanes withheld two horizons of new finals

**How it showed.** Of five nodes, the three holders of a lane lost their disks. Two lanes lost all their entries, and two only their tails. Signals were 200 ms wide, and nothing was sent twice.
After `--accept-loss`, every key gave 503 for good in new windows that the command had not named. `within=300ms` did the same with ordinary stamps.

**Found by.** A tester who attacked the fixes of [lost-signal-pairs-on-one-owner](lost-signal-pairs-on-one-owner.md) and [of its twin](resend-after-whole-lane-loss-withholds-two-horizons.md), on real processes.

**Cause.** Lanes are forced one by one. An owner that first heard of a lost tail dropped its state for a replay at once. It then learnt that another lane had nothing left to replay.

**Fix.** A replay begins only when the frontier has passed the lost times (`LostCopies.needsReplay`). Every lane runs by then, and has told its loss. No window beyond those times is final earlier.

**Test.** `GoneDisksTest.aSignalCostsNoLaterFinalThoughTheLanesAreForcedOneByOne`. Two of its five cases failed without the fix.

**What may be left.** It waits only for the end of the earliest lost times that the owner remembers. After a second loss within two horizons, it may begin too soon again.
A tester saw that twice, but older history was lost in both runs, which [has the same effect](replay-after-lost-older-history-withholds-two-horizons.md).

**Cost.** The replay begins up to a few seconds later.
