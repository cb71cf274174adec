# Gossip forgot the entry that proved a rollback

**How it showed.** In a simulated story on six nodes, two holders of a lane are restored together while the third is cut off. No gossip reaches the three from just before that until 3 s after the third is back.
The other nodes knew of the lost entries. Yet the lane did not stop, and for 13 of 20 keys one owner gave the final 0 while two gave 1,200.

**Found by.** A simulated story, written to show what was left of rolled-back-lane-commits-before-it-stops.

**Cause.** Of two entries that contradict each other, `CommitPoint.merge` keeps the one with the earlier frontier, taking it for the lost one. But a new leader's first entries can repeat the frontier of its old log.
One node's entry 367 of the first term was replaced by entry 35 of a later term, and no holder was told of the former.

An entry further on displaced the proof too, without any contradiction, at a node that had been cut off for long. And the audit did not read what the nodes had saved of all this.

**Fix.** `SeenEntries` keeps the entry that it knew beside the new one, if that contradicts it, is of another term, or comes after 1.5 s of silence (more with many lanes). Keeping just the lower term would not do,
since a lane that goes back past an election can go on in a lower term, or in the same one again. The node saves them, and names them to the holders until the leader confirms that it has them all, or a loss is accepted.
An entry from after an accepted loss, which used to be ignored, stops a lane that went back to before that loss. The audit holds each folder's saved entries against the lanes.

**Test.** In `LostEntriesTest`: `aLaneThatWentBackStopsThoughGossipReachesItsHoldersLate`, `theProofOutlastsTheEntriesOfTheLaneThatWentBack` and `aNodeThatWasCutOffShowsWhatItHadHeardOf`. `aLaneThatWentBackPastAnAcceptedLossStops` passes without the fix too.
Also `UnconfirmedEntriesTest`, and `IncompleteFoldersTest.aLaneThatLacksAnEntryWhichSomeNodeHadSeenIsDamage`.

**Cost.** `progress/stored` has a list more for each lane, and there are three more kinds of lane message. After an election or its own start, a node sends about three small messages a second, until it has been through the lanes concerned.
After a start or a silence, such a lane costs its leader the read of a block, if that has restarted too. A first version read on every holder after every election, and `FailureCostTest` failed.
A lane that went back past an accepted loss counts as lost from its beginning. The audit fails on folders that were copied at different moments, if a lane's copies lack what another folder knows of. A start from them would stop too.
