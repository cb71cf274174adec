# A node stayed joining for good if a holder of its new lane was removed

**How it showed.** Seed 9312906 failed `RECOVERY`: two added nodes were still joining 30 s after healing. The other nodes went on, and nothing was lost.

**Found by.** The simulator, seed 9312906.

**Cause.** Both had founded their lanes with a third node as a holder. That node was paused, and was removed before the lanes had a leader, since no removal waits for a joining node's lane.
A starting voter waits for the report of every other, and a lane's first leader waits until no voter is blank. Only a leader can swap a voter, so the wait had no end.

**Fix.** In a joining node's lane, each voter marks a silent, removed voter as gone, as an operator's word would, and sends it nothing more: a first try made one that still ran halt as a lost disk. A quorum is still needed, so [a lane that has lost most holders](joiner-loses-most-holders.md) still waits.

**Test.** `RemovedBeforeBirthTest.theNodeJoinsWithoutOneOfThem`.

**Cost.** Nothing.
