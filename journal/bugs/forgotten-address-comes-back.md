# A forgotten address came back, and the cluster never started

**How it showed.** Three nodes moved to new addresses, and restarted with a new cluster file. Later all were started on their first addresses again, with the first file. They dialled the addresses in between, and none got ready.

**Found by.** A tester, on real processes.

**Cause.** A start ignored a remembered move if the file's entry had changed, but left it on the disk. When the entry changed back, the move counted again.

**Fix.** A start that ignores a move also removes it (`AddressBook`).

**Test.** `PeerNetworkTest.peersLearnAndRememberAReplacementsAddress`, its last step.

**Cost.** None. A node that never ran with the file in between can't see that it changed. If all nodes go back together, delete `addresses` in each data folder.
