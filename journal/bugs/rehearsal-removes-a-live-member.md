# A rehearsal stopped a member of the live cluster for good

**Found by.** An independent tester, on real processes. [An earlier fix](added-member-shut-out-after-moves.md) had caused it, and no release had it.

**How it showed.** The live cluster had accepted a loss, and a founder was down. A rehearsal of older backups gave up an added member that its file lacked. The live member took the rehearsal's node for that founder, learnt of its own removal, and stopped.

**Cause.** It admitted a caller with a current folder and no more losses than its own. Each had one loss, but not the same.

**Fix.** A current folder is proof only if the caller has no loss at all. A digest of the losses in the greeting would cost less, and was not built.

**Test.** `PeerNetworkTest.aCurrentFolderIsNoProofAfterALossThatTheMemberLacks`.

**Cost.** In a cluster that has accepted a loss, an added member that was down while all others moved turns them away, until one lists it in its file. Its log says so.
