# After `--accept-loss` had forced a closed lane, no new window became final

**How it showed.** Four nodes. `members remove` had closed one node's lane. The power failed, two disks were lost, and `--gone --accept-loss` ended with 0.
All nodes were ready and saved events, but every later window gave 503 on all owners. Restarts did not always help.

**Found by.** A tester who attacked accepted losses during changes to the members, on real processes.

**Cause.** [An earlier fix](final-pairs-change-before-named-times.md) records each forced lane's surviving frontier, and owners leave the open windows before it to a recomputation.
A closed lane's frontier is `NEVER`, so an owner that still followed that lane left out all windows.

**Fix.** No event follows that frontier, so `LostWindows` drops it, however it is made: by the forcer, from a saved configuration or `members/lost-history`, or from a peer's message.

**Test.** `LanesWithoutEventsTest.newWindowsBecomeFinalAfterAClosedLaneWasForced`, and the engine's `LostWindowsTest` for a record that was saved before.

**Cost.** None. No format changes.
