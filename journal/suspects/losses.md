# Suspects: reverted disks, given-up members and accepted losses

| Suspect | What was tried | Outcome |
|---|---|---|
| Whole machines go back | Drives' ids and the cold store, on real processes | [Fixed for those, and open for the rest](../bugs/reverted-snapshots-give-wrong-finals.md) |
| All nodes are restored to before a join, and the joiner then starts | `ReturningMembersTest.aJoinerThatARestoreHasForgottenChangesNothing`, with a joiner that had run and one that had not | Held. The members stay whole and keep their list, the lost time is incomplete, and the joiner is not ready. Seeds still avoid the case |
| An event that only a relay has is left out of the salvage | In `FinalsAfterLossTest`, on 18 simulated nodes. No owner heard a relay, and all five holders, with all three owners, were emptied | Held. With 2 s of feeds before the word, all three owners had the event. With none, they gave `incomplete` 0, in the time that the command names |
| That joiner, on real processes | Three nodes under load were backed up, joined by a fourth, killed and restored. The joiner then started on its later folder | Held. 10,417 saved events, and no wrong or changed final. In 25 s the joiner saved no event, and answered no read |
| A revert by seconds spoils a whole term | Twelve simulated runs with a power cut, terms of one or two minutes, and snapshots 0.7 to 3 s old. None had `mark_dir`, which can only notice more | In eleven, the incomplete totals began about 10 s before the snapshot. [The twelfth showed it, and is fixed](../bugs/rollback-is-dated-by-its-last-term.md) |
| A wrong final is lost with its owner before digests are compared, or is copied with no checker | On four real nodes under load, each was emptied in turn, and restarted while another was paused. Each node's own finals were read as they came | Held. Of 162 results, 156 were read from several owners, and none differed. There was no alarm, and all finals matched the 6,648 receipts. The gap is in the alarm, and it takes another bug to open it |
| A script runs `found` on disks that are not mounted | Three real nodes gave a final of 1,200, and were started on empty folders. A script read the code from the status, and ran `found` | **It shows, and is not changed.** The new cluster gave that window, 13 s old, as a final 0. Back on their disks the nodes gave 1,200 again, but their notes had made those folders old copies. The notes could refuse `found`. But an operator whose disks are really lost makes the same calls to machines with the same notes, and the contract says that those succeed. So it is a false word, which assumption 4 of the guarantees excludes. See [scripted-found](../bugs/scripted-found.md) |
