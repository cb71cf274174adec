# The audit of a running cluster reported damage where a node's cold history ends

**How it showed.** After a restore from the cold store, `audit --url` exited with 1: "Window ... can't be read: The node gave other blocks of archive-3 than it was asked for." `--dir` and `--cold` passed. So did `--url`, later.

**Found by.** A tester of the operator's tools, in a random series of operations.

**Cause.** A block has one busy window and the idle ones before it. Owners may end their files at different times, so a block in the store can begin in a node's cold history and end in a window that its disk has.
`HistoryReader` cut such a block in only one of its three ways to read it. `verify` took the records from the cut block, which had none, and the number of attachments from the uncut header, and so asked for attachments of an idle window.
The node also gave the uncut block to clients, which then checked the store's copy of that window in place of the node's.

**Fix.** The block is cut in the one place through which the records, the header and the stored bytes are read.
Correcting `verify` alone would have left the audit reading the wrong copy.

**Test.** `ColdSyncTest.aClientFindsNoDamageWhereColdWindowsEndAndGetsTheDisksOwnFromThere`. Without the fix it fails with the same message.
Six tries with fresh real clusters, after a restore or with one emptied node, did not show the bug again, so the fix has not been seen to work on real processes.

**Cost.** The block at that edge is encoded again when it is read.
