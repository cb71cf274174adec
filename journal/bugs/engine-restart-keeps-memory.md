# The restart of an engine kept the old one on the heap, and the leases of its open calls

**How it showed.** Some seconds after a record was installed, a class histogram of a real process had two `Node`s.

**Found by.** Reading `RunningNode.restartEngine`, and then that histogram. The leases were found only by reading.

**Causes.** A stopped loop dropped its tasks only when they became due, and any timer reaches the whole engine. After a stall its owners have their full budget of memory, and the new ones take the same again.
A binary call's lease is closed when its receipts come, which they never do from a stopped engine. It counted against the clients' limits until a shortage evicted it.

**Fix.** `NettyLoop.stop` cancels its timers, and the restart frees all that the open connections hold.

**Tests.** `NettyLoopTest`, and `ClientLimitsTest.aConnectionWhoseWorkIsDroppedHoldsNothingEvenIfALeaseIsClosedLater`.
