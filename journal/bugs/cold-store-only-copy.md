# Pieces were not read back before their files went, and nothing mended the store

Known from reading the code, and then shown in a test.

**Seen.** A piece that was damaged in the store was still listed, so all nodes deleted its files. Finals whose object was lost gave 503 for good on nodes that were `whole`, though the lanes had their events.

**Cause.** The deletion counted names. Nothing ever took a range out of what a node had left to the store.

**Fix.** Every block is read back before its file goes. What a patrol or a read finds lost becomes a gap, block by block, so it is copied, computed again or accepted as lost like any other. A node that has it uploads it again. **A lane's entries that only the store had can't be mended,** since no other copy exists.

**Tests.** `ColdLossTest.noFileGoesForObjectsThatAreListedButDamaged`, `whatOnlyTheStoreHadBecomesAGapUntilItIsPutBack`, `aReadThatMeetsDamageMakesAGapOfThatBlockAlone`, and `HarmedColdStoreTest.finalsThatOnlyTheStoreHadAreComputedAndUploadedAgain`. Its `whatOnlyTheStoreHadIsNamedAsMissingOnceItIsLost` shows the rest, which is [a limit](../../docs/reference/guarantees.md#what-remains-impossible).

**Cost.** See [the design](../proof-before-deletion.md#what-it-costs).
