# A home that was paused for over a horizon passed a hold that was on every holder

**Open.** It has no test yet.

**Found by.** An independent tester, on real processes, who attacked [an earlier fix](restarted-home-passes-its-holders-hold.md).

**How it showed.** A producer was 15 s behind, and kept moving its hold on all three nodes. One was paused for 35 s, or came back with an empty disk. It then moved its lane to the present, and refused the hold and the events as `frontier-passed`. No saved event was lost.

**Cause.** Its own copy of the hold was gone, and a home heeded its holders' notices only after a start with saved holds.

**What was tried.** In e8dac852, a home heeded its holders' holds for a horizon each time it began to lead. That mended this case, but was undone.
Its listener displaced the one that wakes the lane's writer, and three older stories failed, one with two finals that differed after a revert. It also passed a hold that was moved only on the others for over a horizon.

**Not tried yet.** The same with both listeners, and without that limit. That commit has the tests.
