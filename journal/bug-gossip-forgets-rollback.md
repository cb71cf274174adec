# Gossip forgot the entry that proved a rollback (open)

**How it showed.** In a simulated story on six nodes, two holders of a lane are restored together while the third is cut off. No gossip reaches the three from just before that until 3 s after the third is back.
The other nodes knew of the lost entries. Yet the lane did not stop, and for 13 of 20 keys one owner gave the final 0 while two gave 1,200.

**Cause.** Of two entries that contradict each other, `CommitPoint.merge` keeps the one with the earlier frontier, taking it for the lost one. But a new leader's first entries can repeat the frontier of its old log.
One node's entry 367 of the first term was replaced by entry 35 of a later term, and no holder was told of the former.

**Fix.** None; it was found too late to try one. Keeping the lower term would not do, since a lane that goes back past an election can go on in a lower term than it had reached.
A node would have to keep and spread both entries until a loss is accepted.

**Test.** `LostEntriesTest.aLaneThatWentBackStopsThoughGossipReachesItsHoldersLate`, an expected failure.

**How to avoid it.** Restore one node at a time, and only while the others are `whole`.
