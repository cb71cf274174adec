# A node stays joining if most holders of its new lane are removed

**How it shows.** A joining node has founded its lane, and both other holders are removed before the lane has a leader. The node stays joining. Its lane has no events, so nothing is lost.

**Found by.** Not recorded. It was noticed beside [removed-holder-stalls-joiner](removed-holder-stalls-joiner.md), and first written down with that fix.

**Cause.** No removal waited for a joining node's lane ([as here](removed-holder-stalls-joiner.md)), and this one is left without a quorum.

**Fix.** A removal waits while most voters of a joining node's lane are leaving or removed, and one of them is not away (`MemberChangeDriver.mayNeedLeavingHolders`). The lane then elects a leader and moves, as any other does.
At first waiting was rejected, since dead holders could then never be removed. But waiting helps only with holders that run, so it need not apply to the others. Nor does it apply while the joining node is away.

**A second fix,** for holders that die, or are removed while the joining node is away. The node founds its lane again while its own copy is blank, since a first leader needs its report that it is not (`HolderDiscovery.givesUpFounding`).

A first try went by the blank copy alone, and was not kept. The node may have been declared gone meanwhile, or its disk may be old. The removed holders may then have had a leader, whose configuration would outrank the new one.
So the node now asks every member again, and waits even for those that are away. A member that knows of a leader stops it, and no member listens to a node that it knows to be removed. That is more than a joining node with an empty disk asks for.

**What those two left.** Once the joining node has been admitted to its lane, the others may have had a leader without any lost disk. If they are lost after that, and before the node is active, the lane was still left without a quorum. Two ways round that were thought through, and not built:

- Found the lane again. The removed holders may have elected one of themselves, and given entries to a member that has not yet learnt of their removal. Only a forced change makes it drop those.
- Force the lane without an operator's word. No event is at stake, but an `--accept-loss` that names the joining node picks another forcer, and two could force at once.
  It would also end the promise that only `--accept-loss` forces a lane.

Two more were thought through later, and not built either:

- Count a member's denial only once it knows of the removal. A crash may take its layout back, and it then listens to the removed leader again. Nor does that help a lane that has had a leader.
- Agree on a new generation of the lane as a change of members, which orders it against the activation. That is the sound way. But each copy of the old life must then be cut while its node runs, and a log is cut only while its disk is opened.

The record of an accepted loss does end such a lane safely, and needs to name no node. In simulation the node then joins, and no window is incomplete. The nodes could make that record by themselves.
That was not chosen: all members stand still for a record, and if one dies meanwhile they wait for it or for an operator. A node that stays joining was thought to stop nothing, [which was wrong](joiner-stays-joining.md).

[Electing nobody until the node is active](../joining-lanes.md) was built, and taken back.

**A third fix.** The home [reseats the lane](../joining-lanes.md), which goes on from the best copy that any member has.

**What remains.** If no member has a current copy, since the joining node's own disk is lost too, or if some entry is on no disk, there is nothing to go on from. The node stays joining, and finals go on. Status says to remove it and add another.
Letting the home call its own empty copy current would end that. But after a restore every copy looks just so, and a lane that commits again would hide that the cluster is a restored one.

**Test.** `RemovedBeforeBirthTest.theRemovalOfBothWaitsUntilTheLaneHasMovedToOthers`. `aNodeThatHasLostBothJoinsAllTheSame`, `soDoesOneThatWasDownWhileBothWereRemoved` and `butOnlyOnceEveryMemberHasDeniedALeader` fail without the second fix.
`aNodeJoinsThoughTheLostHoldersMayHaveHadALeader` and `LaneReseatingTest` fail without the third. There, `aNodeThatHasLostItsOwnCopyTooSaysSo` shows what remains, and is expected to fail.
