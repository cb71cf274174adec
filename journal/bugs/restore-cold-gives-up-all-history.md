# `restore --cold` gave up all history if the first node did not see the store

**Found by.** An independent tester of the cold store, on real processes.

**How it showed.** The lowest-numbered node lacked the store's mount, or the setting. The command exited with 0, and called all windows incomplete. The others wrote that record into the real store, so a second restore did not help.

**Cause.** Only the coordinator read the store, and it took an empty or unset one for the truth.

**Fix.** Every participant lists its store, and the record waits until they agree ([the options](../whose-store-it-is.md)). The command and status name the two nodes that differ. Once the wrong one is restarted with the store, the nodes finish by themselves.

**Test.** `StoreInLossTest.aRestoreWaitsForANodeThatDoesNotSeeTheStore`, with a store that is unmounted, older or unset.

**Cost.** The peer version is 10. No loss can be recorded while `cold` is set on only some nodes. Each participant makes up to 34 listings.
