# One full disk and a restart stopped all finals

**How it showed.** On three nodes, the cluster's own events filled one disk to its last byte. Another node was restarted, and no final came again.

**Found by.** An independent tester, on real processes.

**Cause.** With no spare node, the full one stayed a voter and stored every entry, until its journal stalled. A starting holder needs both others to save its incarnation.

**Fix.** Under 128 MB, a follower declines entries while the others are in touch, not full, and a quorum without it. It still saves votes and incarnations, and takes entries again as soon as it is needed.
Declining always would have stopped finals while another holder is down. Refusing events everywhere would have let one small disk stop the cluster.
[A later fix](disk-filled-by-another-program-blocks-a-restart.md) covers another program that takes the last bytes.

**Test.** `DiskTroubleTest.eventsLeaveAFullDiskTheRoomThatAnotherNodesRestartNeeds`.

**Cost.** Entries have one copy fewer meanwhile, so the node is not `whole`. When another holder dies, commits wait about 600 ms longer.
