# A node stays joining if most holders of its new lane are removed (open)

**How it shows.** A joining node has founded its lane, and both other holders are removed before the lane has a leader. The node stays joining. Its lane has no events, so nothing is lost.

**Found by.** Not recorded. It was noticed beside [removed-holder-stalls-joiner](removed-holder-stalls-joiner.md), and first written down with that fix.

**Cause.** No removal waits for a joining node's lane ([as here](removed-holder-stalls-joiner.md)), and this one is left without a quorum.

**Not fixed.** The node's status now says what has happened, and what to do: remove the node, and add another. Three fixes were thought through, and none was built:

- Let the removal wait for the lane. Holders that are dead could then not be removed until the joining node is.
- Found the lane again. The removed holders may have elected one of themselves, and given entries to a member that has not yet learnt of their removal. Only a forced change makes it drop those.
- Force the lane without an operator's word. No event is at stake, but an `--accept-loss` that names the joining node picks another forcer, and two could force at once.
  It would also end the promise that only `--accept-loss` forces a lane.

A fourth was built, and not kept. The joining node founds its lane again, but only while its own copy is blank, since a first leader needs every voter's report that it is not.
The node then joins in the test below. But a blank copy proves too little: the node may have been declared gone meanwhile, or its disk may be old. The removed holders may then have had a leader,
whose configuration outranks the new one whenever it turns up, even after events have been saved. Nor does it help a node that is no longer blank. That would risk saved events to spare an operator one command.

**Test.** `RemovedBeforeBirthTest.theNodeJoinsWithoutBoth` is expected to fail. `aNodeThatHasLostBothCanBeRemoved` shows the way out, and `aNodeThatHasLostBothSaysSo` the status.
