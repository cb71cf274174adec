# Look-ups of intact events beside lost windows gave 503 for good

**How it showed.** After `--accept-loss`, an event that was saved within a horizon of the lost windows, before or after them, was found at first. Once it had left the memory,
its look-up with `sent` gave 503 on every try, though its window was final and served.

**Found by.** A tester who attacked the fix of [lost-lane-read-as-final-zeros](lost-lane-read-as-final-zeros.md), and the simulator, seed 91.

**The cause.** The search listed all pages within a horizon of `sent` before it read any, and failed at the gap.

**The fix.** It searches the windows that it has first, and the gaps only if those have no copy. All copies within a horizon of `sent` are at most two horizons apart,
so any of them leads to the same one that counts. A look-up that finds none still gives 503.

**What is left.** Pairs that may reach into a lost window are unknown, so `/pairs`, and the look-up of an authorization so near, give 503. So does `/events` for a window whose stamps may begin in a lost one.

**The test.** `GoneDisksTest.lookUpsFindEventsBesideLostWindowsAndDenyNone`, 100 s after the loss.

**The cost.** None.

**The simulator's check was wrong too.** `RecoveryCheck` required every window's finals after an accepted loss, which only the final zeros had satisfied. Its readers now go on after an `Answer.Lost`, if that lies within
an accepted loss and no other owner gives those windows. It looks up no event whose answer needs such a window.
