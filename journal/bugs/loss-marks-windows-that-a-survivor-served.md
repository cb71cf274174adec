# An accepted loss marked a few windows that a survivor still served as final

**Fixed** for a survivor that runs, or that outlives the others by 2 s. It is open for one that dies with them.

**How it shows.** One of four nodes is cut off during a change of placement. The other three are emptied, and the loss is accepted. Two windows of 100 ms become incomplete before the time up to which the survivor had shown its finals, less the usual margin.

**Found by.** The simulation, with seed 5205176 at 7481fe0c.
That seed first breaks `MEMBERS_AGREE`: the end of a move is lost behind a lost statement, and [the check allowed only one of the two](checker-forbids-losing-the-end-of-a-move.md).
With that allowed for one run, it breaks `INCOMPLETE_ONLY_WHERE_LOST`.

**Cause.** `LossPlan` takes the highest `storedBeforeMicros` that any node has heard of, even if the disks that stored those windows are lost.
It salvages owners' events only from a time derived from that, and counts a lost lane's earlier entries as lost. `Remains.incompleteWithout` then marks the windows that need those entries, unless every partition has them in an archive. Finals in an owner's memory don't count.
An owner stores windows without events only once in a store period, which is the horizon, but from 1 to 10 s. So up to about that much is marked.

In the seed, the survivor had all events up to 4.37 s and finals up to 4.3 s, but two of its archives ended at 3.7 s. The plan took 6.5 s as stored, gave up two lanes' entries before 1.3 s, and marked totals from 3.7 s and pairs from 3.5 s, up to 3.9 s.

**What was tried.** In 42b7e2f5, an owner stored all its finals once its frontier had stood still for 2 to 3 s. That was undone, since two finals then differed in `FinalsAfterLossTest.aRevertBySecondsSpoilsNoMoreOfALongTerm`.
Probably it also stored the false empty windows that a reverted lane gave before it was found out, so that the loss kept them as final.

The first try stored them when the node froze for the loss. That passed the test and the seed, but on real processes still marked nine of ten windows.
There the survivor had heard how far the others had come, had skipped ahead, and had so forgotten its finals before the operator's word.
The other way was to let the salvage reach back to where the remaining archives end. After a cut of an hour, that would copy an hour of every other partition's events, to save ten idle seconds.

`MEMBERS_AGREE` now lets the end of a move be lost behind a lost statement, on the same terms as alone: it lies in the record's lost time, and no survivor had it. That is looser than before, and `ChangeCheckerTest` holds the limit.

Nor did that help a survivor that was paused or killed: an independent tester saw seven of ten idle windows marked. A killed one has those finals on no disk.
To keep them, every idle window would have to be written before it is served, which is up to ten times the idle syncs.

**Fix.** An owner stores its finals at the two moments at which it would forget them while it runs: when it freezes for a record, and before it skips ahead. It waits for that, unless the disk refuses. Neither happens in calm, so idle nodes sync no more than before.

**The guess about the revert was wrong.** `aRevertBySecondsSpoilsNoMoreOfALongTerm` failed again, in its case with a busy leader and all witnesses away. It fails before the word, and not through what the loss keeps.
There the lane goes back unnoticed, which the guarantees allow, and a window is final with 0 signals on a witness and with 123 elsewhere. The test had passed only because the witness forgot its final when it skipped ahead.
That case no longer compares the owners before the word. All four cases now compare them after it, and require the busy key's windows to be incomplete.

**Tests.** `UnstoredFinalsInLossTest`. One node is emptied 300 ms before the other two, so that it hears their gossip.
With a horizon of 10 s, totals had been marked from 7 s earlier than if all three are emptied at once.

**A survivor that is restarted.** Since the guess about the revert was wrong, nothing spoke against the first try any more. An owner now also stores its finals once its frontier has stood still for 1 to 2 s. That costs one sync for each partition and stall.
`theyStayFinalIfTheSurvivorIsRestartedBeforeTheWord` shows it, with a kill and with a power cut.

**What is still open.** A survivor that dies at once with the others has had no stall. Its disk is the same whether the lost lane's feed had reached it with no event, or had stopped before one. So a loss can keep such a final only if something was written before it was served.

| Not built | Why |
|---|---|
| A sync before each final is served | It puts the disk between every window and its readers. Windows with events would need it too, since a power cut takes their unsynced finals |
| A write without a sync for each idle window | It helps only against a kill, and an idle node would write ten times a second |

No two finals differ through it, and no event is lost. `theyAreLostIfTheSurvivorDiesAtOnceWithTheOthers` shows it, and is expected to fail.

## A second reading of the restarted survivor

On real processes, a survivor that was killed 3.5 s after the other two kept its last empty finals through the loss.

## An attempt at what is left

We let an owner store and sync each idle window as soon as it is final. In simulation the survivor then lost power as soon as a reader had a final, and the other three disks were emptied.

| The window that was asked for afterwards | As it is | With each idle window stored |
|---|---|---|
| The one just read | incomplete | final |
| One before it | incomplete | final |
| Four before it | incomplete | final |

That was not kept, since it only narrows the case, at a high price. By count, each idle partition would sync once for each window, and not once in up to 10 s. With windows of 100 ms that is a hundred times the syncs, for as long as it is idle.
And by reading, a final is still lost if the sync is slower than the reader, or if its window has events, which are synced only once in that period.

**No fix can spare the reader a sync.** Take a survivor that loses power just after it has served a final, and one that loses power just before the lost lane's last message reaches it. In the second case that message may have had an event.
Unless the first has synced something in between, their disks are alike, and the second must not call the window final. So a full fix puts a sync before every final, and a slow disk then holds up its owner's readers.
What it would buy is the label of some seconds, after a loss that no setting survives. The answer is never wrong, and no two finals differ.

**The comparison of owners** that `aRevertBySecondsSpoilsNoMoreOfALongTerm` gave up is back, as `finalsDifferIfALaneGoesBackWhileAllItsWitnessesAreAway`. Two finals do differ there, through [an unnoticed revert](reverted-snapshots-give-wrong-finals.md) and not through this bug, so it is expected to fail under that name.
