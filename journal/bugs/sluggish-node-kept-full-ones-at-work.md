# One sluggish node kept six full ones at work

**How it showed.** Of 24 nodes, one had stepped aside as sluggish. Six disks then filled, which is as many as that cluster can do without. None of them stepped aside.

**Found by.** Reading [the change](../sluggish-nodes.md).

**Cause.** Sluggish nodes counted towards the limit on impaired ones, and towards that on full disks at which all nodes refuse events. They may be an eighth of a cluster for good, and the limit is about a sixth.

**Fix.** They count towards neither for a node that is worse off, and are the first to return (`SelfCheck.staysOutFirst`).

**Test.** `SluggishNodesTest.aSluggishNodeMakesRoomForOneWhoseDiskIsFull`.
