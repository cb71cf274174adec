# An accepted loss withheld windows that end before the times it names

**How it showed.** Three nodes are stopped just after a final, and two lose their disks. After `--accept-loss`, the last windows before the survivor's frontier gave 503 for good, unless it had stored their finals.
All their events survive, and the command did not name their times, so this broke P80. No answer was wrong.
At the default settings it was one or two windows. In general it was all that reach into the last `2 * max_uncertainty + within` before the frontier.

**Found by.** The promise check. Clause 47 failed now and then, at its demand that the lost windows begin after that of the events which were saved before the stop.
In the run that was examined those lay in the window of second 1799228671. Two partitions had stored its final, and their loss began at the next window. The other six had no event in it and had not stored it, and their loss began with it.

**Cause.** `ForcedChange.windowsOf` named every window whose pairs could depend on a lost event, if its stamps were as wide as is allowed. A named window is never computed again, whatever it really holds.
But a lost event's `earliest` is not before the frontier. So it can't change the totals of a window that ends by then, and it can pair only with an event whose `latest` comes within `within` of the frontier.

**Fix.** The withheld windows begin with the frontier's own, and the loss carries that frontier (`LostWindows.unpaired`). Earlier windows are an ordinary gap, which a recomputation fills.
It leaves out a window only if its `lastLatest` plus `within` reaches the frontier (`PartitionState.leaveOutIfUnpaired`), since a count of pairs that was final could change otherwise.
The node then counts that window of that partition as lost. It keeps that only in memory, and finds it again after a restart.

**Tests.** In `GoneDisksTest`: `aWindowThatEndsBeforeTheNamedTimesIsStillServed`, and `butNotOneWhoseFinalPairsHadALostSignal`, which also requires the windows on both sides of the one that is left out.

**Still open.** A survivor can't know the pairs of a window that reach the named times, but it does know its totals. They are still withheld. The command [now names those windows](refusal-omits-withheld-times.md), as P80 requires, but more is given up than need be.
Serving them needs an archive, and answers, that have totals and no pairs. That was not built. `theTotalsOfAWindowWhosePairsAreInDoubtAreStillServed` is expected to fail.

**Cost.** A window with a stamp that comes within `within` of the named times is still withheld whole, in that stamp's partition, though its totals are known: an archive can't hold totals without pairs.
A node that has such a gap is `whole` only after a recomputation at each start. With `within=45s` and `window=500ms` a tester saw that take 25 to 29 s, and a stream end with `lost` 38 times, once for each run of such windows. The loss has a new field, in the disk and peer formats.

**Closed later.** No window is withheld or called lost any more ([why](../incomplete.md)). Such a window has final totals and incomplete pairs. `IncompleteAnswersTest` states the present rule.
