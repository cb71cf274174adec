# An accepted loss marks a few windows that a survivor still served as final

**Open.** No fix was tried.

**How it shows.** One of four nodes is cut off during a change of placement. The other three are emptied, and the loss is accepted. Two windows of 100 ms become incomplete before the time up to which the survivor had shown its finals, less the usual margin.

**Found by.** The simulation, with seed 5205176 at 7481fe0c.
That seed first breaks `MEMBERS_AGREE`: the end of a move is lost behind a lost statement, and [the check allows only one of the two](checker-forbids-losing-the-end-of-a-move.md).
With that allowed for one run, it breaks `INCOMPLETE_ONLY_WHERE_LOST`. The check itself was not changed.

**Cause.** `LossPlan` takes the highest `storedBeforeMicros` that any node has heard of, even if the disks that stored those windows are lost.
It salvages owners' events only from a time derived from that, and counts a lost lane's earlier entries as lost. `Remains.incompleteWithout` then marks the windows that need those entries, unless every partition has them in an archive. Finals in an owner's memory don't count.
An owner stores windows without events only once in a store period, which is the horizon, but from 1 to 10 s. So up to about that much is marked.

In the seed, the survivor had all events up to 4.37 s and finals up to 4.3 s, but two of its archives ended at 3.7 s. The plan took 6.5 s as stored, gave up two lanes' entries before 1.3 s, and marked totals from 3.7 s and pairs from 3.5 s, up to 3.9 s.

**What is left to try.** Let a survivor store all its finals before it reports. Or let the salvage reach back to the end of the archives that are left.

**Test.** `UnstoredFinalsInLossTest.theyStayFinalIfAnEmptiedNodeHasHeardHowFarTheOthersHadStored` is expected to fail. It needs no change of placement. One node is emptied 300 ms before the other two, so that it hears their gossip.
With a horizon of 10 s, totals are marked from 7 s earlier than if all three are emptied at once. A window that the survivor gave as final just before the loss was accepted is then incomplete on all owners. It was not tried on real processes.
