# After an accepted loss, the last few finals may be given again without the lost events (open)

**How it shows.** A window has one event on all three nodes. One node is cut off, and the others save a second event, give the final, and lose their disks. After `--accept-loss` the final has only the first event.
The same goes for the windows up to a round trip after the survivors' last entries. Where some lane keeps a majority, it goes for the finals of the last round of gossip, or of the last 20 s before a power cut of all.

**Found by.** Reading, while [lost-lane-read-as-final-zeros](bug-lost-lane-read-as-final-zeros.md) was fixed.

**Why no fix is possible.** Take a second run, in which the two nodes lose their disks at the moment of the cut. The survivor has the same disk and has had the same messages, so it must answer alike in both.
In the second run the first event was saved before the time that the command names, and was never part of a final. P2 and P80 require that it counts, so the window must become final. In the first run that is another final than before.
Giving 503 would only move the fault: it would give up saved events that were not named, and in the commoner of the two cases.

These windows are among the times that the command names, for which [the fourth assumption](../docs/guarantees.md) ends Agreement. [Windows without any surviving event](bug-cut-off-survivor-gives-final-zeros.md) are withheld.

**Test.** `GoneDisksTest.theWindowOfTheCutKeepsItsFinalOrIsWithheld` is expected to fail.
