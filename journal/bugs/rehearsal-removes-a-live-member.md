# A rehearsal stopped a member of the live cluster for good

**Found by.** An independent tester, on real processes. [An earlier fix](added-member-shut-out-after-moves.md) had caused it, and no release had it.

**How it showed.** The live cluster had accepted a loss, and a founder was down. A rehearsal of older backups gave up an added member that its file lacked. The live member took the rehearsal's node for that founder, learnt of its own removal, and stopped.

**Cause.** It admitted a caller with a current folder and no more losses than its own. Each had one loss, but not the same.

**Fix.** A current folder is proof only if the caller has no loss, or the same last one as the member. A greeting names that by its record's random id.

At first only a caller without any loss was admitted. So in a cluster that had accepted one, an added member that was down while all others moved turned them away, until one listed it in its file.

**Tests.** In `PeerNetworkTest`, `aCurrentFolderIsNoProofAfterALossThatTheMemberLacks` and `aCurrentFolderIsProofAfterTheSameLoss`.

**Cost.** Eight bytes in a greeting. A member that has missed a loss as well as all the moves can't tell the others from a rehearsal, so one must still list it. Its log says so.
