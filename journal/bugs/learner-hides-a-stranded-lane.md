# A record did not end a lane that waited for a damaged entry

**How it showed.** One holder was restored, one had a damaged journal, and the third lagged. The loss was accepted, and that lane still waited.

**Found by.** The simulated disasters: one of about 1,000 seeds.

**Cause.** A node that had been about to stand in had the missing entries, so the lane did not count as stranded. But that node was no voter, and could not lead.

**Fix.** Only the voters' logs count (`LaneRemains.awaitsWhatWasSetAside`). The record then keeps the other node's entries.

**Test.** Only the seeds' rule `RECOVERY`.
