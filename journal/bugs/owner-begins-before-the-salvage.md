# An emptied owner computed an incomplete window without events that an archive had

**How it showed.** After a second loss, one owner listed an event in an incomplete window, and another did not.

**Found by.** The simulated disasters: one of 1,500 seeds.

**Cause.** The salvage reaches back only as far as a new owner reads, which follows from how far windows are stored. Nodes save that every 10 s, so the restart into the record made them forget the last of it. An owner then began too early, and computed a window from lanes that lacked it, where it should have copied it.

**Fix.** The record has that time, and each start takes it from there.

**Test.** Only the seeds' rule `SURVIVING_EVENTS_KEPT`. Two stories were tried, and both passed without the fix.
