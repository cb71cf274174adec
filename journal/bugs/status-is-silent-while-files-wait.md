# Without a cold store, `status` said nothing while `send` was refused

**Found by** a second reading of [the fix for a missing table of keys](missing-keys-count-a-file-twice.md).

**How it showed.** After a restore from backups of different ages, a node refuses files and scripts until the node with the newest backup has told it which were sent. `status` named no such cause.

**Cause.** The wait was reported only as a fault of the cold store, so only where there was one.

**Fix.** Without a store it is the incident `files-unknown`, which says which node to start. Nodes still count as ready, since they take events and give finals.

**Cost.** One more kind of symptom in the peers' messages.

**Test.** `NewIdentityTest.withoutAStoreOlderBackupsDenyNoFileThatTheNewestKnows`.
