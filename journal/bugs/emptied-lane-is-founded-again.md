# A lane whose emptied holders started first began again

**How it showed.** Six nodes stopped, and the three holders of a lane came back empty, 10 s before the others. Their lane was founded anew. `--gone` named nothing of its past, and a final of 1200 became 0.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** The home waited for the stand-ins only until they counted as away, and never asked the other nodes, though each has a directory of all lanes.

**Fix.** A founder's lane is founded only once every node has said that it knows of none, or has been declared gone. Status names those that it waits for.

A second bug had the same effect. A node with an empty disk waited for a peer if its cluster file listed added nodes, but not if it listed only removed ones. It now waits in both cases.

**Test.** In `LostEntriesTest`, `aLaneIsNotFoundedAgainThoughItsEmptiedHoldersStartFirst` and `aNewLaneWaitsForEveryFounderThatIsNotDeclaredGone`; `MembersTest.foundersWithEmptyDisksWaitIfTheirFileSaysThatANodeWasRemoved`.

**Cost.** A new cluster gives no receipt until all of its nodes have started. Its finals always waited for that. At that first start each node asks every other once, 48 at a time.
