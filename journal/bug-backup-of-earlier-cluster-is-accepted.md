# A backup of an earlier cluster with the same `id` is accepted (open)

**How it shows.** All folders of three nodes are emptied, and the cluster starts anew with the same file. Later one node is restored from a backup of
the first cluster. It is not refused. All lanes stop as "gone back", and `audit` fails. For a window of the first cluster, that node gives the old final and the others give zeros, where all should give 404.
`--accept-loss` was not tried, and may go on from the old cluster's copy.

**Found by.** A tester who followed the documents' advice to "start a new cluster on empty folders", which did not mention the `id`.

**Cause.** A folder's only identity is the cluster file's `id`. `RollbackCheck` takes the foreign entries as evidence, and `ClusterStart` takes the earlier start.

**What was done.** [The procedure](../docs/operations.md#starting-a-new-cluster) now gives the cluster a new `id`, with which the backup is refused. `init` always drew one.
`up` kept the old one, and now draws a new one if it is about to found a cluster on empty folders. `node` can't, since all machines must have the same.

**Not fixed** for `node` with an old `id`. One fix was built, and not kept. Gossip carried `ClusterStart` first. A node dropped gossip whose start was over 30 s from its own,
and the node with the earlier start was stopped at once. With three simulated nodes and ten seeds, it failed in both directions:

- It stopped the foreign node every time, but in four seeds a lane had stopped all the same. Lane messages don't wait for gossip.
- In all ten it refused the one good disk after two had been lost. Two empty nodes check their clocks with each other, and take a later start until they hear the third.

Two more were thought through, and not built:

- Refuse a folder only if the peers have founded lanes since it last ran. That spares the good disk, but rests on clocks, and a wrong time is one of the two reasons to start a new cluster.
- Agree on a random number at the founding, and check it before any message is taken. That needs no clock, and is the likely fix. But lanes are founded one by one, and again if a founding was lost
  before it was committed, so the number needs an agreement of its own. Empty nodes learn it while they are connected, so the greeting alone can't check it. A mistake there would refuse good disks.

**Test.** `LostEntriesTest.aBackupOfAnEarlierClusterWithTheSameIdChangesNoFinal` is expected to fail. `LocalPlanTest` covers `up`.

**Cost.** If all folders are moved away, `up` is run, and they are put back, they are refused until `id` is changed back. The message gives the old one.
