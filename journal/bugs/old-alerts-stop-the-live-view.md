# A reader of old alerts stopped the view for everyone

**Found by** an independent tester of views, by reading, and then shown in the simulation. A disk had room for a view one and a half times. One reader asked for its first alerts, and the owner said that it had stopped the view.

**Cause.** Old windows are computed in shards of their own. `ViewRoom` charged those to the view, and stopped all its shards. It then waited for room for twice that sum, or for the view's size, which may be a day.

**Fix.** Shards for old windows are closed first, the newest first, so that the others can finish. For 10 s none takes a closed one's place. A view is stopped only if the live shards alone take too much.

**Test.** `ViewStoriesTest.aReaderOfOldAlertsGivesWayToThePresentOnAShortDisk`.

**Cost.** Such a reader gets 503 from that owner, and a stream waits, until there is room.
