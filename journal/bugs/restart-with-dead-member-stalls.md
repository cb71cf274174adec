# With one node dead, a joint restart of two others stopped their lanes and all finals

**How it showed.** A node died, and stand-ins replaced it. Two holders of a lane that it never held were restarted with their own disks. The lane refused events, and no final came, until the dead node was back
or declared gone. After a restart of all nodes but one, no lane saved anything. That broke P52, P56, P57 and P59.

**Found by.** A tester who attacked the fix of [rolled-back-lane-commits-before-it-stops](rolled-back-lane-commits-before-it-stops.md), on real processes, and by `HonestAnswersTest` and `ReplayStallsTest`.

**Cause.** That fix let no node lead such a lane before every member had said how far the lane had come.

**Fix, for events.** Only finals need that wait. After 600 ms the elected node leads, and notes a `LaneDoubt` in the configuration, where every later leader finds it, whatever restarts and swaps come between.
The lane saves events, but its frontier stands still. The new leader also commits entries that it has inherited, whose frontier the lost history may never have had, so relays rely on none beyond the last that was committed.
With the last answer the doubt ends, or the lane stops. The leader is not `whole` meanwhile, and its status names the node that is awaited.

**Fix, for finals.** A member is waited for only until it counts as away, and at least 3 s. That gives up [one case](only-witness-of-rollback-is-away.md) which the wait without end had covered.

**Test.** `HonestAnswersTest.afterARestartOfAllNodesButOneAcknowledgedEventsHaveProvisionalResults` and `HolderChangesTest.standInsGoOnAfterAPowerCutOfAll`, which is as it was before that fix.
In `LostEntriesTest`: `aLaneInDoubtSavesEventsButNoLaterLeaderMovesItsFrontier`, `aFrontierThatALaneInDoubtInheritsIsNotReliedOn`, and `finalsGoOnWhenTwoHoldersRestartWhileAnotherNodeIsDead`. Four cases of `ReplayStallsTest` need finals with dead members.

**Cost.** The disk and peer formats change: a configuration has one more byte, and while in doubt it and a feed's messages have about ten more. With a member dead, such a lane takes events 600 ms later than it could,
and finals resume 3 s later, or up to `away_after`.

If the lane did go back, events saved in doubt share the fate of the accepted loss. They count, unless their own stamps lie in windows that may already have been final, or the late node has a longer copy of the lane,
which is then kept in their place. Both lie in the time that `--accept-loss` names.
