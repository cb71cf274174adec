# A node was whole while it lacked the windows just before the oldest kept one

**How it showed.** With `keep=4s`, a node had lost its disk, started from a snapshot, and said that it was `whole`. A look-up that it was then asked got a 503, for a window that it did not have yet.

**Found by.** The simulator, seed 9413771.

**Cause.** Pairs and look-ups in the oldest kept window read the pages of the windows just before it, so an archive keeps those, and copies them. But `Archives.missing` counted only gaps from the oldest kept window on.
Here the gap ended exactly where that window began, and the other owners had what was missing.

**Fix.** A node is not `whole` while it lacks those windows, unless every member has been asked twice and none offers them.
They are not computed again for their own sake, so it would otherwise wait for as long as `keep` takes to pass them.

**Test.** `OwnerStorageTest.theWindowsJustBeforeTheOldestKeptOneAreMissedUntilNobodyTurnsOutToHaveThem`.

**Cost.** With `keep`, a node may be `whole` later, by the time that it takes to copy or look for two more windows at the default settings.

**Still open.** If no node offers them, a query that needs them gets a 503 from a `whole` node, until `keep` moves on. `OwnerStorageTest.aWholeNodeAnswersForThePairsOfItsOldestWindow` is expected to fail.
A 410 would not be true: the window that is asked for is kept, and a member that is away may have its neighbours. Nor can they usually be computed again, since `keep` has removed the two horizons of events before them.

Seed 12101582 fails at af86f68c and at 01e4f584, with the same symptom: after a long stall with `keep=5s`, a `whole` owner gives 503 for one look-up, and 410 three seconds later.
That it has this cause was not shown. It was the only failure among 4,000 new seeds.
