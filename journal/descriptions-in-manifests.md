# What ties the cold store's history to the description of its cluster?

**Problem.** One small object said who the members were, what the fields meant, and which windows were incomplete. Without it, [readers took the one before](bugs/restore-takes-an-older-description.md). No option was timed: they differ in what they lose.

| Option | |
|---|---|
| Refuse if a sample of manifests has a later cut | Built first. It saw no statement and no member, and left no way out |
| Each manifest names its description's rank | Every loss is noticed, but the operator can then only give up all that came since |
| Copies of the description under further names, or in a few series | Another series may be the only one that was uploaded under it |
| Make the lost record again from the manifests' cuts, and the changes from the lanes | Not built. Cuts don't say which windows were incomplete, and a change whose entry was lost is only in the record. It would have to guess |
| **Each manifest ends with the description** | Chosen. No history can exist without it, so there is nothing to refuse |

The copy follows the manifest's last field, where 0.2.0 has stopped reading. Its audit passed such stores on real processes. `cluster/` is still written, for 0.2.0 and for an audit that follows a running cluster.
The copy is deflated, since a record has much the same bytes for each partition. Nodes don't keep it in memory.

**What that broke.** A cluster took its store back from a rehearsal by moving `cluster/` away, which now looks like a loss that the manifests make up for. So the operator's word is an object that is there, and not one that is missing: the descriptions move to `given-up/`.
An empty `cluster/` still counts as that word if the nodes have run on after the restore, since they are then no backups of its history.

**A stall that a test found.** Manifests that are given up must not say how far the older description is complete. With no such time at all, restored nodes waited to search entries that `keep` had removed. They now begin where the stored lanes do.
