# Feeds that might lack a new lane could vouch for a 404

**How it showed.** It was found by reading, and a test shows the feeds' false word. It was not seen in a cluster. It takes a node whose feeds start after its log of changes ends,
which has missed a lane's activation in between, while a hold keeps the frontier within 3 s of that end. Its look-ups would deny the events of the new lane.

**Found by.** The independent review of b356b388, in its list of suspects, from reading.

**Cause.** `RowFeeds.completeAsOfMicros` doubted its list of lanes only once the frontier was more than those 3 s past the log's end. Under a hold, lanes take events far beyond the frontier.

**Fix.** It vouches for nothing while there may be changes from before the feeds' start that the node has not seen.

**Test.** `RowFeedsTest.feedsThatStartAfterTheKnownChangesDoNotVouchForAllLanes`.

**Cost.** Until gossip or a scan has closed that gap, a look-up of a recent event that is absent waits, and may end in 503.

**The first fix left a moment.** When a peer's word closed the gap, the feeds vouched at once, and so released the look-ups that waited. But they judge proposals and follow a new lane only at the next mark of a relay.
They now vouch for nothing while the layout is newer than the one that they follow, or a proposal before their frontier is undecided. That too was found by reading, and is shown by
`RowFeedsTest.feedsDoNotVouchForAllLanesBeforeTheyHaveFollowedTheChanges`. After a change of members, a 404 can take one heartbeat longer.
