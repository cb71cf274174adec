# After a restore to fewer nodes, a running client never learnt anything again

**Found by** an independent tester of clients. A node was added after the backup, and the cluster was restored. A client that had run all along then denied a new field and a new view, and refused sound events as `malformed`.

**Cause.** `ClusterMetadata` dropped every directory with fewer addresses than it knew, however new, and still passed on the node's "sure". It also dropped one with fewer changes, since that is what a node has that is only behind.

**Fix.** A newer directory is taken whatever its size. An older one is put to the node with `CONFIRM`. If that node is sure, and its frontier is well past the client's last change, it sends its directory, and the client goes back to that.
Reads and batches may still hold the number of a node that is gone, so such a node keeps its links, and counts as removed.

**Test.** `ChangesTakenBackTest`.

**Cost.** None. The protocol's bytes are the same, and an older client ignores such a directory as before.
