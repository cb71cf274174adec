# An accepted loss withholds windows that end before the times it names (open)

**How it shows.** Three nodes are stopped just after a final, and two lose their disks. After `--accept-loss`, the last windows before the survivor's frontier give 503 for good, unless it had stored their finals.
All their events survive, and the command did not name their times, so this breaks P80. No answer is wrong.
At the default settings it is one or two windows. In general it is all that reach into the last `2 * max_uncertainty + within` before the frontier.

**Found by.** The promise check. Clause 47 fails now and then, at its demand that the lost windows begin after that of the events which were saved before the stop.
In the run that was examined those lay in the window of second 1799228671. Two partitions had stored its final, and their loss began at the next window. The other six had no event in it and had not stored it, and their loss began with it.

**Cause.** `ForcedChange.windowsOf` names every window whose pairs could depend on a lost event, if its stamps were as wide as is allowed. A named window is never computed again, whatever it really holds.
But a lost event's `earliest` is not before the frontier. So it can't change the totals of a window that ends by then, and it can pair only with an event whose `latest` comes within `within` of the frontier.

**A fix, not yet tried.** Let `Lane.Loss` carry the frontier, and begin its windows with the frontier's own. An owner then computes the earlier ones from the surviving entries and gives their totals.
It withholds only their pairs, and only if the window's `lastLatest` plus `within` reaches that frontier. That changes the disk and peer formats, and an archive must be able to hold totals whose pairs are lost.
Withholding such a window whole is simpler, and would spare all the others. Merely starting later in `windowsOf` is no fix: counts of pairs that were final could change.

**Test.** `GoneDisksTest.aWindowThatEndsBeforeTheNamedTimesIsStillServed` is expected to fail. It takes the survivor's stored finals away, so that nothing depends on when they are written.
