# Suspects: reverted disks, given-up members and accepted losses

| Suspect | What was tried | Outcome |
|---|---|---|
| Whole machines go back | Drives' ids and the cold store, on real processes | [Fixed for those, and open for the rest](../bugs/reverted-snapshots-give-wrong-finals.md) |
| All nodes are restored to before a join, and the joiner then starts | `ReturningMembersTest.aJoinerThatARestoreHasForgottenChangesNothing`, with a joiner that had run and one that had not | Held. The members stay whole and keep their list, the lost time is incomplete, and the joiner is not ready. Seeds still avoid the case |
| An event that only a relay has is left out of the salvage | In `FinalsAfterLossTest`, on 18 simulated nodes. No owner heard a relay, and all five holders, with all three owners, were emptied | Held. With 2 s of feeds before the word, all three owners had the event. With none, they gave `incomplete` 0, in the time that the command names |
| A script runs `found` on disks that are not mounted | By reading. The machine's note could refuse it | Not changed. The contract lets an operator found anew on such machines, with a code, and a script can do all that an operator can. One that runs `init` again also gets a new `id`, which has no notes. The unmounted data is not touched |
