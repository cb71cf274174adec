# While the cold store hung, two reads of old pairs made lists of new windows fail

**Found by.** An independent tester of the cold store.

**How it showed.** The store stopped answering, and two clients asked for pairs that only it had. Lists of windows that were one second old then gave 503, for as long as it hung.

**Cause.** Reads of the store had workers of their own. But they shared three things with other reads: the room for a partition's short jobs, a token's one long turn, and the node's pool for long reads.
A job keeps these while it waits for the store, even after its reader has gone.

**Fix.** Reads of the store have their own of all three.

**Test.** `JobsOfManyPartitionsTest.readsThatWaitForTheColdStoreHoldUpNoListOfANewWindow`.

**Cost.** Their pool is half as large as the other, so fewer long reads of the store run at once.
