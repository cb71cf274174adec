# Intact events within a horizon of lost windows could not be looked up

**How it showed.** An event was saved 12 s before the time that `--accept-loss` named. Its window was served, but once it was two horizons old, every look-up gave 503.

**Found by.** A tester who attacked the fix of [lost-lane-read-as-final-zeros](bug-lost-lane-read-as-final-zeros.md), and the simulator, seed 91.

**Cause.** The search listed all pages within a horizon of `sent` before it read any, and failed at the gap.

**Fix.** It first searches the windows beside the gap. At most one copy counts within a horizon of `sent`, so if that is found, the gap does not matter. A repeat, or no copy, still gives 503.

**What is left.** The look-up of an authorization has the counts of its pairs. So it still gives 503 within `within` and `max_uncertainty` of the gap, as do the lists of pairs and events there: the events that they need are gone.

**Test.** `GoneDisksTest.anEventBesideLostWindowsIsFoundButNoneIsDenied`.

**The simulator's check was wrong too.** `RecoveryCheck` required every window's finals after an accepted loss, which only the final zeros had satisfied. Its readers now go on after an `Answer.Lost`, if that lies within
an accepted loss and no other owner gives those windows. It looks up no event whose answer needs such a window.

**Cost.** Beside a gap, a look-up that finds nothing reads the pages in vain before it gives 503.
