# After an accepted loss, some finals may be given again without the lost events

**How it shows.** A window has one event on all three nodes. One node is cut off, and the others save a second event, give the final, and lose their disks. After `--accept-loss` the final has only the first event.
In three other cases a final of 7 became a final of 0, which is now fixed for reads of a key. All lie in the times that the command names, for which [the fourth assumption](../../docs/reference/guarantees.md) ends Agreement. But a zero breaks P80.

**Found by.** Reading, while [lost-lane-read-as-final-zeros](lost-lane-read-as-final-zeros.md) was fixed. A tester showed that the proof below was claimed for more than it covers.

**Where no fix is possible: a key's window in which a surviving event lies.** Take a second run, in which the two nodes lose their disks at the moment of the cut. The survivor has the same disk and has had the same messages, so it must answer alike in both.
In the second run the first event was saved before the time that the command names, and was never part of a final. P2 and P80 require that it counts, so the window must become final. In the first run that is another final than before.
Giving 503 would only move the fault: it would give up saved events that were not named, and in the commoner of the two cases.

**Fixed: a key without a surviving event was read as zero.** The proof does not cover these cases:

- another key in that window;
- a window without a surviving event, between the survivors' frontier and their newest event. A hold or a long `grace` makes them many;
- some lane keeps a majority, and the finals of the last round of gossip, or of the last 20 s before a power cut of all, were on the lost disks alone.

The cause was that a window was either withheld for all keys, or final for all. Now a forced lane also names its *doubtful* windows (`LostWindows`): all that it does not withhold, from its survivors' frontier
until the operator's word or the named nodes' new starts, [with the windows that were open then](lost-event-read-as-zero-in-open-window.md). They are computed and stored as before, so archives, digests and the audit are unchanged. But no owner gives a final result without events there, or a final empty list of a key's events or pairs (`Owner.unlessDoubtful`).
It says 503. That needs no guess about what was final, and gives up no surviving event. Feeds bring those windows to an owner before their frontier, and `LostHistory` keeps them across restarts.

**Fixed: an owner that restarted just after the loss gave the zero.** `LostHistory` had those windows only from the node's own lanes or from gossip, and wrote them in the background. So an owner could store a doubtful window, and restart without knowing of the loss.
In a stall, feeds count as caught up without the silent lanes, so they did not tell it either. Now all that a shard is told goes into `LostHistory`, no final is stored until that is on the disk (`WindowFinalizer.store`), and a snapshot brings all of it.
Finals are still served from memory meanwhile. An owner may also copy such a window from another node, so none gives an empty final before its feeds have caught up. It says 503, as for all that it can't know yet.

**Still open: an owner that only copies the window, while the forced lane is silent.** It must have been down or empty since the loss, and get no snapshot from the other owners. It then gives the zero until gossip or the lane reaches it. This is from reading.
To wait for every lane would turn each empty final of every cluster into 503 whenever a node restarts in a stall.

**Still open: streams and listings leave such a key out.** They have no line for a key without events, so they give no zero, but a reader may infer one. The same rule does not carry over:

- Where another key has a surviving event, the answer must bring it, by the proof above. It could only add that keys may be missing, and neither protocol can say so.
- An owner sees one partition. If it withheld its empty windows, a listing would give 503 and a stream would skip the window, though other partitions have surviving events there. If a lane keeps a majority, that is most of a stall of any length.
- So only the reader's side can tell that a whole answer is empty. For that, `Answer.Blocks` would have to carry the doubtful windows, in the clients' protocol. This was not built.

A look-up of a lost event in a doubtful window also gives 404, since `--accept-loss` has given up Saved for it.

**Tests.** In `GoneDisksTest`. `soDoesAKeyThatHasNoSurvivingEventInThatWindow`, `soDoesAWindowBetweenTheSurvivorsFrontierAndItsNewestEvent` and `soDoesAWindowThatNoSurvivorKnowsToHaveBeenFinal` show the fix.
`theWindowOfTheCutKeepsItsFinalOrIsWithheld`, for the case that has no fix, and `aSubscriberGetsTheSurvivingKeyAndIsToldThatAnotherMayBeLost` are expected to fail.
In `OwnerQueriesTest`, `anOwnerThatRestartsCallsNoKeyEmptyUntilItsFeedsCanHaveToldItOfALoss` and the three tests after it show the fix for restarts. `norIfItNeverHadTheLossOnItsDisk` is expected to fail.

**Cost.** In the doubtful windows, a key that really had no event gives 503 for good, and so does the list of pairs of a key that has events but no pair. If a lane keeps a majority, those windows last until the command or the new starts.
Whether or not a loss was accepted, an owner that has started gives 503 for a key without events until it has caught up, which it can't while it is cut off.
A lane's configuration, a stream's mark, a snapshot's reply and a range of missing entries have new fields, in the disk and peer formats.
A node that hears of a loss stores no finals until one small file is synced. What an owner adds to that file has a lane number that no lane has, so the fix for restarts changed no format.

**Closed later,** by [one record for a loss](../one-record-for-a-loss.md). The window is now `incomplete`, so the answer is no longer called final. `WindowsAfterLossTest.theWindowOfTheCutIsIncompleteWithWhatSurvives` is the test that was expected to fail.
