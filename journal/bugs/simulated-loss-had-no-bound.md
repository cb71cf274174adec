# The simulation let a forced lane give up any windows

**How it showed.** By reading. A window could be called lost if a lane said so, so a lane that gave up too much passed. The check also knew only lost tails, and would have failed a lane that rightly began again.

**Found by.** A second reader of the check that was changed after seed 91.

**Cause.** `requireAccepted` took its bound from the nodes that it checks.

**Fix.** Lost windows must also lie within `LossBounds`: from just before the best frontier that an unharmed holder was seen to commit, until the lane resumed. Older lost history counts too, with its margin.

**Test.** None is kept. With the lost windows made to begin 3 s too early, one of 150 seeds that were all made to lose most disks failed this check. Without that, 200 such seeds passed. Only a few in a hundred are told `lost`.

**Cost.** Nothing. After a second forced change, or if every holder has been harmed at some time, there is no lower bound.
