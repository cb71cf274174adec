# `configure` with the old values did nothing, and the change that it should take back took effect

**Found by.** An independent tester of changes to the members, on real processes.

**How it showed.** A hold kept finals back, and `survive=one` got 503. `configure survive=two-nodes` then exited with 0. Once the hold was lifted, every lane went from five holders to three.

**Cause.** A request that changed nothing in the node's layout was done at once. The layout lacks the changes that are saved, and wait for the frontier. SQL statements had the same shortcut.

**Fix.** Such a request waits for a barrier behind all lanes, as a look-up does, and then until no saved change is yet to be accepted (`PendingChanges`). After 5 s it gets 503, and the commands ask again.
Proposing it like any change would have been simpler. But where finals lag by over 10 s, a command ends only because its repeated request finds nothing to do, so it would never have ended.

**Test.** `ConfigureTest.theOldValuesTakeBackAChangeThatStillWaitsForAHold`.

**Cost.** Such a request takes a round trip to every lane, and gets 503 while one is stalled.
