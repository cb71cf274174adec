# After several losses, an incomplete window lacks an event that a survivor had

**Fixed.** No final was wrong. The simulator requires that an incomplete window has every event that a survivor showed before the loss was accepted, and two seeds of `--disasters` broke that. Seeds move with each change to the engine, so these may no longer show it.

| Seed | What happens | Whose fault |
|---|---|---|
| 6 | Loss 2 gives an event up. An owner then gets a backup from before that loss, and keeps its incomplete window, which has the event. At loss 4 the check counts it as surviving, but the two other owners never had it | The check's, traced. The guarantees let incomplete results differ. The check already leaves out a backup's events, but only at the loss that follows the restore |
| 252 | A second disaster strikes while a loss is being recorded. The next command finishes that record, and the nodes restart their engines into it. It names holders that have just been lost, so a further record follows. Two survivors had shown the event before that command | The product's. A story with these steps gave `INCOMPLETE 0` for a payment of 1,200 that a survivor had shown |

**Cause.** Every record restarts the engines, which empties the owners' memory. At that moment the salvage is on one disk, and covers only the lanes that the record has ended.
The same loss showed if the record was already in force, and its salvage had not been copied yet.

**Fix.** A node that freezes writes what its owners have only in memory to `losses/owned`, before it reports (`OwnerDump`). A later record takes events from there just as it takes uncommitted entries: only for windows that it calls incomplete. So an old file, as in a backup, can change no final.
A disk that is short of room writes none, and says so. The cost is one more write of the unstored events while the node is frozen, which was not measured.

| Other option, on paper only | Why not |
|---|---|
| Drop a saved record that names lost holders | It may be in force on a disk that comes back |
| Make both records from one freeze | A vote would be for two records, and a node may hear of the first alone |
| Stage the salvage on all new holders | They may all be lost, and other lanes may be stranded by the second loss |

**The check of seed 6.** Leaving out all events of incomplete windows would have hidden real losses. It now leaves a copy out only if all of these hold: the node that shows it has got a backup since a loss was accepted, its logs lack the copy, the copy was saved before that loss, and no survivor of that loss or of a later one has shown it.
A first try left out what the node showed just after its restore. That failed, since it was still catching up then, and showed the event only later.

**Test.** `InterruptedLossTest.theDisksWithTheSalvageAreLostAndTheSurvivorsHadAnEventOnlyInMemory`. A first version struck at twelve fixed times after the word, and passed without the fix, so it now holds messages back.
