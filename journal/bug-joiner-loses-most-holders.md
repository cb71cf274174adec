# A node stays joining if most holders of its new lane are removed (open)

**How it shows.** A joining node has founded its lane, and both other holders are removed before the lane has a leader. The node stays joining. Its lane has no events, so nothing is lost.

**Cause.** No removal waits for a joining node's lane ([as here](bug-removed-holder-stalls-joiner.md)), and this one is left without a quorum.

**Not fixed.** The lane would have to be founded again, which is safe only if it has never had a leader. That was not tried. Remove the node, and add another.

**Test.** `RemovedBeforeBirthTest.theNodeJoinsWithoutBoth` is expected to fail. `aNodeThatHasLostBothCanBeRemoved` shows the way out.
