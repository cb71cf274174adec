# A node that woke from a suspension gave old windows as the open ones

**Found by.** An independent tester of the core, who added suspended machines to a check under load.

**How it showed.** A machine was suspended for 8 s, and its links came back a second after it woke. Over half of 100 reads of `/v1/totals` got 200, with zeros for the windows before the suspension.

**Cause.** Its monotonic clock had stood still. It distrusted its wall clock, which was right, and fell back on the time that it had agreed with its peers. That is only a lower bound.
By the same clock it had just heard from every lane. Fresh reads shared both mistakes.

**Fix.** `WallLeaps` notices when the wall clock leaps ahead of monotonic time, or loses its bound. Until the clock is trusted again, or most voting groups have confirmed the node's belief in answers to later questions, the node does not know the time.
It then names no open window, and gives neither totals nor tails to a reader that has not allowed stale ones. Nor does it name one if its lower bound is over 2 s behind its own estimate, as after a pause with a distrusted clock.

A node that did not know the time also called the end of a replaced view's last window invalid. It now says that it has not heard of it.
The newest final and the lists of raised keys go by the frontier, and name their window, so they needed no change.

**Cost.** A node whose clock really jumps ahead passes these reads to other owners, until gossip has reached most voting groups.
A machine that wakes with both clocks stale can't know it, and still answers until its clock is set or a peer is heard.

**Tests.** `StaleTotalsTest.aNodeThatWakesFromASuspensionGivesNoOldWindowAsTheOpenOne`, and `FreshReadStoriesTest.anOwnerThatWakesFromASuspensionGivesNoOldWindow`.
The simulator had suspended machines, but took any window as the open one. `PresentCheck` now judges that in every seed.
