# A million repeats of one event stopped a partition's finals for minutes

**How it showed.** After ten million distinct events, one event was sent a million times. Its window was not final 98 s later.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** Each repeat entered the table of ids and was taken out again, which left a removed slot. Those were never used again, so each repeat walked past all earlier ones.

**Fix.** A copy of a known id takes the first removed slot on its way. The million repeats now take 1 s.

**Test.** `IdTableTest.anIdThatComesAgainAndAgainUsesUpNoRoom`.

**Cost.** Nothing.

**The same at a start.** A start does not believe another author's marks of forgotten copies, so it remembered every copy of such an id, and each walked past all earlier ones.
That happens when a node restarts within two horizons of copying its archive. 20,000 copies took seconds, and the time grows with their square. `ShardRecovery` now forgets the middles
by itself once an id has more than 64 copies on the heap. `ForgottenCopiesTest.fewOfAnIdsManyCopiesAreRememberedWhoeverStoredThem` shows it.

**Ten times the input.** On one node, ten million repeats after ten million distinct events were saved and final in 4 s.
