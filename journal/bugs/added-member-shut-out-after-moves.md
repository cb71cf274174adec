# An added member that was down while the founders moved was shut out for good

**Found by.** An independent tester of [the fix for rehearsals](rehearsal-freezes-the-live-cluster.md), which had caused it. No release had it.

**How it showed.** An added member was down while the three founders moved, one at a time, with cluster files from before it. When it came back, it turned all three away, and gave no receipt. Nothing was lost.

**Cause.** It wanted a process that both ends had met, and it had met none.

**Fix.** A greeting says whether its sender has a current copy of some lane, and has not given the receiver up. That is enough, unless the sender counts more accepted losses than the receiver.
A rehearsal's folders are empty or copies until it accepts a loss, which the live cluster lacks.

| Not chosen | Why |
|---|---|
| Undo the fix for rehearsals | Any rehearsal could freeze the live cluster again |
| Admit a caller whose file has some member's known address | The added member knows no address that is still in use |

**Tests.** `ColdRestoreTest.nodesThatMoveWithTheirFoldersAreNotTakenForARehearsal`, on real processes. `PeerNetworkTest.aCurrentFolderIsNoProofAfterALossThatTheMemberLacks` holds the limit.

**Cost.** One byte in a greeting. By reading, a rehearsal on adopted folders, or on block snapshots that pass for current, can again reach a member that its file lacks, as in 0.2.0.
Counting losses [was not enough](rehearsal-removes-a-live-member.md), so a greeting now names the last one.
