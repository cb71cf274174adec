# A node was whole while it lacked the windows just before the oldest kept one

**How it showed.** With a `keep` of a few seconds, a node that had lost its archives said that it was `whole`. A look-up that it was then asked got a 503, for a window that it did not have. Seconds later the same look-up got a 410.

**Found by.** The simulator: seed 9413771, and after a first fix seeds 12101582 and 12200349.

**Cause.** Pairs and look-ups in the oldest kept window read the pages of the windows just before it, so an archive keeps those, and copies them. In all three seeds a gap ended exactly where the oldest kept window began.

1. `Archives.missing` counted only gaps from the oldest kept window on. In the first seed the other owners had what was missing.
2. The first fix counted those windows only while some node might offer them, and `GapFiller` did not compute them for their own sake. In the other two seeds no archive had them.

**Fix.** Those windows are like any that is kept. They are copied, or else computed from the lanes, and the node is not `whole` while it lacks them.
If their events are gone too, that ends when every member has said so, or when `keep` moves on.

Answering 410 at once would not be true: the window that is asked for is kept, and a member that is away may have its neighbours.

**Tests.** `OwnerStorageTest.theWindowsJustBeforeTheOldestKeptOneAreComputedAgainIfNobodyHasThem` and `aNodeIsNotWholeWhileItCannotAnswerForThePairsOfItsOldestWindow`.
`SimulationTest.aWholeOwnerAnswersLookUpsAtTheEdgeOfAShortKeep` replays the last two seeds. Later changes have altered what they do, and only 12200349 still fails without the fix.

**Cost.** With `keep`, a node may be `whole` later, by the time that it takes to copy or compute two more windows at the default settings.
If neither can be done, and a member is silent or older history is left, it waits until `keep` has passed them. That takes up to about two horizons of finals, and longer if `keep` was raised since the events were removed.
