# A loss counted stored history that the store had lost

**Found by.** The test of the way out of [a lost store](lost-store-cannot-be-given-up.md), with the objects gone and the manifests left.

**How it showed.** The nodes lacked entries that only the store had had. An accepted loss named none of them, so the nodes never became whole, and the windows gave 503.

**Cause.** The record took a manifest for the history that it describes.

**Fix.** The coordinator reads back the entries that a current holder lacks and no node has. It then reads back the windows that need lost entries, if their owner runs and lacks them. What fails counts as lost.
Reading everything back would make a restore take as long as an audit.

**Test.** `StoreInLossTest.whatOnlyALostStoreHadIsGivenUpAndANewOneIsFilled`. It also takes the manual's way, without `cold`, on to finals and a new store.
