# `status` did not say what the cold store had shown

**Found by** an independent tester of recovery, on real processes.

**How it showed.** Nodes had stopped since the store had an heir of their identity. `status` said that their disks were reverted, and advised accepting the loss. Only a log spoke of the heir, without its name.
And while a restored node refused files, because the store's table of them was damaged, `status` said that all was well.

**Cause.** Neither fact was a symptom, and the diagnosis knows only those.

**Fix.** Both are. The first incident names the heir, and advises joining or restoring it. The second is `cold-store`.

**Tests.** In `NewIdentityTest`, `theStoreShowsARevertToTheLastMomentBeforeAChangeInPlace` and `aDamagedTableOfKeysDeniesNoFileUntilItIsPutBackOrGivenUp`.
