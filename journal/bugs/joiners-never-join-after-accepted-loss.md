# After `--accept-loss`, added nodes never became active

**How it showed.** Three founders, and two nodes that had been added and not started. Two founders were lost, the two others were started, and the loss was accepted.
Finals flowed, but the added nodes stayed `joining`, and the lost ones could not be removed. The command's advice to add a node did not help. No answer was seen to be wrong.

**Found by.** A tester who attacked [an earlier fix](unstarted-joiner-gives-up-the-past.md), on real processes. It was a regression of that fix.

**Cause.** A circle. A lane is founded only once all its usual holders have answered. The lost founders were usual holders until their removal, and that waited for the joiners.
Forcing the lane used to break the circle, and the earlier fix had stopped that, because it gave up the whole past.

**Fix.** The joining node itself forces its unfounded lane, and the loss names no windows (`ForcedChange`). Such a loss records no missing past either (`Node.lostEntries`).
Every other loss that keeps no entry names at least one time, so it is recorded as before. No other node forces such a lane, so a joiner that is named is still left alone.

**Why no event is hidden.** This is an argument, and no test stages it. A node takes events only once its own layout says that it is active. So a home that has kept its disk and is still joining has saved none.
One that was emptied has its layout from the others, and relies on them as it does when it founds its lane among emptied holders (`HolderDiscovery.foundIfNew`).
Forcing asks for more than that: every member that was not named must have answered that it knows no configuration of the lane, and have compared its changes to the members.

**Test.** `LanesWithoutEventsTest.joinersWhoseHoldersAreLostJoinAndCostNoEarlierWindow`.

**Cost.** A joiner that is started only after the command has ended needs another run of it, with `--accept-loss`. No format changes, but a node of an earlier release that holds such a lane records its past as lost, as it always did.
