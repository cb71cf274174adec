# A backup of an earlier cluster with the same `id` was accepted

**How it showed.** All folders of three nodes were emptied, and the cluster started anew with the same file. Later one node was restored from a backup of
the first cluster. All lanes stopped as "gone back", and `audit` failed. For a window of the first cluster, that node gave the old final and the others gave zeros, where all should give 404.

**Found by.** A tester who followed the documents' advice to "start a new cluster on empty folders", which did not mention the `id`.

**Cause.** A folder's only identity was the cluster file's `id`. `RollbackCheck` took the foreign entries as evidence, and `ClusterStart` took the earlier start.

**Fix.** [Only `found` draws an identity](../founding.md). A node answers no query until a peer has confirmed its own, and the greeting carries it before any change to the members.
The tests are `EmptiedClusterTest` on real processes, `LostEntriesTest.aBackupOfAnEarlierClusterGivesNoFinalWhileItHearsNobody` and
`PeerNetworkTest.noChangeOfMembersPassesToANodeWithoutTheSameIdentity`.

Two nodes that were both restored from the earlier cluster still confirmed each other, since each had the identity from its own disk. Now a copy confirms nobody until it has caught up or been adopted.
If all folders are copies, every member must show the same identity, which `restore` waits for anyway. The procedure moves the old folders away, and renaming them back makes no copies:
[the note](../copied-folders.md#a-note-outside-the-folder) shows those. The test is `FoundingTest.twoFoldersOfAnEarlierClusterDoNotConfirmEachOther`.

The rest of this file describes the first fix, as it stood at 926ea8bf.

**First fix.** The members agree on a random number (`node.Founding`), and every message ends with its sender's. A node drops a message that has another number, before any part of it sees that.
So the foreign node counts as away, and lanes and finals go on. The lane protocol is unchanged, since any message may be lost.

- The first member draws an offer once all members have said that they have none. Each saves only the first offer that it gets, and the number is agreed when all have saved the same.
  So a second number needs every member that the first one knows of to have lost its disk. No clock has a say, and two empty nodes can't outvote the one good disk.
- A node without a number hears everyone, and takes the first that a member shows. Nothing waits for the agreement.
- A node that has heard another number gives 503 unless it has caught up in its own lane. Its status says why, and both sides log it. No node stops, and no folder is changed, since neither side can know which one the operator wants.

[The procedure](../../docs/reference/recovery.md#starting-a-new-cluster) also gives the cluster a new `id`, with which the backup is refused at its start. `init` always drew one.
`up` now draws one if it is about to found a cluster on empty folders. `node` can't, since all machines must have the same.

**What it left open,** all only with an old `id`. The first was run, and the others follow from the code.

- Until it hears a peer, the foreign node gives the old cluster's stored finals. It can't be told from a good node that starts alone, which is [promised to serve those](../../docs/reference/guarantees.md).
- If the old cluster's members had changed, and the new one was started from the file as it was before, those changes still spread. The transport's greeting carries them before the folder is opened.
- A backup from before the agreement, which takes about a second once all members run, or from an earlier release, has no number. It is accepted as before.
  So is any backup if the first member lost its disk at such a moment that two offers were saved, since then none is agreed.
- If all founders are emptied, and started from a file of before others joined while those are down, they agree on a second number, and ignore the joiners. A tester showed that. Before the fix they gave finals of zero.
- With several wrong disks at once: an emptied node takes the foreign number if it hears that first, and nodes that hold a whole lane of the old cluster give its finals.

**Tried before.** Gossip carried `ClusterStart`, and the node whose start was over 30 s earlier was stopped. In four of ten seeds a lane stopped all the same, since lane messages don't wait for gossip.
In all ten the one good disk was refused after two had been lost, since two empty nodes take a later start until they hear the third.

**Test.** In `LostEntriesTest`, `aBackupOfAnEarlierClusterWithTheSameIdChangesNoFinal` and `theOneGoodDiskIsNotTakenForAnotherClusters`. `aBackupOfAnEarlierClusterGivesNoFinalWhileItHearsNobody` is expected to fail.
`FoundingTest` empties and restores two of three nodes during the agreement, with 1,000 seeds. `LocalPlanTest` covers `up`.

**Cost.** Each message is four bytes longer, and is copied once more, which was not timed. The peers' format is 8. A folder has up to two more empty files, in `founding/`.
Its format is still 8: no other file has changed, and a cluster without them agrees on a number at its next start.
If all nodes are run on empty folders, and some of the old folders are then put back, the two sets ignore each other until one is moved away.
If that run was by `up`, the old folders are refused until `id` is changed back. The message gives the old one.
