# Status said that no event was at risk when the store had lost the only copy

Found by an independent tester of the cold store, on real processes.

**Seen.** The store had lost a lane's old entries. `status` named that, and added "This puts no saved event at risk."

**Cause.** Every trouble with the store had that risk, as if it could only be slow or down.

**Fix.** If a node with such a trouble is not `whole`, the risk is that it can't be told, and that no disk should be emptied.

**Test.** `HarmedColdStoreTest.statusDoesNotCallAStoreHarmlessThatLacksTheOnlyCopy`.

**Cost.** None.
