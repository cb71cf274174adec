# `restore --cold` restored from another store than it was given

**Found by.** An independent tester who followed up other testers' doubts, on real processes.

**How it showed.** A store had been moved, and the nodes were started with the old cluster file. The command named the new store, exited with 0, and gave up a final that only the new one had.

**Cause.** The command sent only the cluster's identity, which every copy of a store has.

**Fix.** It also sends the URL, and how far each series had come there. The node refuses if its own URL is another, or if it sees less. The numbers alone would take a fresh copy for the original, and the URL alone an old mount for the right one.

**Test.** `ColdRestoreTest.nodesRestoreOnlyFromTheStoreThatTheCommandNames`.

**Cost.** The command must reach the store under the URL that the nodes have.
