# Lanes used up the room that another lane's majority needed

**How it showed.** Five real processes, and two disks with 15 MB free. Two nodes went on taking events. After 8 s both disks had nothing free, and all finals stood still for the rest of the run,
while those nodes still gave receipts.

**Found by.** Reading `FencedLane.needsFullDisk`, and then searching the layouts for full disks that share a lane, and that are each the only full one in another.

**Cause.** A node refused events only if its own lane had no quorum without full disks. But a disk's reserve serves all of its lanes. That does no harm while the full nodes are replaced,
and two of five are too many for that. Four nodes, and twelve with five full disks, happened to get through: their disks ran dry at different times, and were swapped one by one as hung.

**Fix.** All nodes refuse events while several disks are full, and more nodes are full, away or impaired than may be out (`SelfCheck.tooManyDisksAreFull`). The same run then kept its 15 MB and its finals.
The price is that those two lucky clusters refuse too, as they did before full nodes were replaced at all.
