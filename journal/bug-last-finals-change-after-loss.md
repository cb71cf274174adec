# After an accepted loss, some finals may be given again without the lost events (open)

**How it shows.** A window has one event on all three nodes. One node is cut off, and the others save a second event, give the final, and lose their disks. After `--accept-loss` the final has only the first event.
The other cases are below. In those the new final may be zero. All lie in the times that the command names, for which [the fourth assumption](../docs/guarantees.md) ends Agreement. But a zero breaks P80.

**Found by.** Reading, while [lost-lane-read-as-final-zeros](bug-lost-lane-read-as-final-zeros.md) was fixed. A tester showed that the proof below was claimed for more than it covers.

**Where no fix is possible: a key's window in which a surviving event lies.** Take a second run, in which the two nodes lose their disks at the moment of the cut. The survivor has the same disk and has had the same messages, so it must answer alike in both.
In the second run the first event was saved before the time that the command names, and was never part of a final. P2 and P80 require that it counts, so the window must become final. In the first run that is another final than before.
Giving 503 would only move the fault: it would give up saved events that were not named, and in the commoner of the two cases.

**What is merely not fixed.** The proof does not cover these. They were found by reading.

| case | what a fix would take |
|---|---|
| Other keys in that window | Windows are withheld for all keys or none. They would have to be withheld by key. |
| Windows without a surviving event, from the survivors' frontier up to half of `max_uncertainty` after their newest event. A hold or a long `grace` makes them many | A survey tells only each lane's highest `earliest`. It would have to tell the windows that have events. [All later windows](bug-window-of-the-cut-is-final-zero.md) are withheld. |
| Some lane keeps a majority, and the finals of the last round of gossip, or of the last 20 s before a power cut of all, were on the lost disks alone | The survivors don't know that those were final. An owner would have to wait with each final until others had stored how far it has come, or the windows that have no surviving event would have to be withheld one by one. |

**Tests.** In `GoneDisksTest`, all expected to fail. `theWindowOfTheCutKeepsItsFinalOrIsWithheld` shows the case that has no fix.
In the order of the table, `soDoesAKeyThatHasNoSurvivingEventInThatWindow`, `soDoesAWindowBetweenTheSurvivorsFrontierAndItsNewestEvent` (with a long `grace`) and `soDoesAWindowThatNoSurvivorKnowsToHaveBeenFinal` (with a power cut) show the others.
In each of those three, a final of 7 becomes a final of 0 at every owner.
