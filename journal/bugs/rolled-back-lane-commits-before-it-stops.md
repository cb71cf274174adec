# A lane that was known to have gone back committed once more, and finals changed

**How it showed.** Clause 110 of the outside check, with seed 9500, on six nodes. Two holders of a lane were restored together while the third was cut off. They heard nodes that knew of the lost entries for 4 s
before the third came back. The lane did stop, but 6 of the 40 lost events, whose finals had been given, got another final without them first.

**Found by.** [The later promise check](../promise-check.md#a-later-check), clause 110 with seed 9500.

**Cause.** `RollbackCheck` held what others had seen against the committed entries only. Those merely look behind until the new leader commits. That same commit moves the frontier
for a relay that had not read the lost entries.

**Fix.** Each holder keeps the furthest committed entry that it has been told of. If it is elected and its whole log lacks that entry, it does not lead.
It stops the lane once a quorum backs it in reports that were sent after it was told (step 21 of [the protocol](../../docs/internals/lane-protocol.md)). Older votes prove nothing, since a later leader may have committed the entry.
Comparing terms would not do either: a later leader also commits entries of earlier terms.
The third holder may be elected before gossip reaches it, so the others name the entry to it when their sessions begin.

**Test.** `LostEntriesTest.aLaneThatIsKnownToHaveGoneBackCommitsNothingMore`. Without the fix, the lane commits again in all four stories, and in one an owner gives the final 0 for 1,200.
`LateVotesTest` shows that a node which is elected by old votes does not stop a sound lane.
`aStandInThatStartsLateStopsTheLaneAndItsEntriesAreKept` was wrong: gossip that was still on its way stopped the lane before the stand-in started. It now waits for that to pass, and checks that the lane runs until then.

**Cost.** No format changes. A holder that lags sends one more small message when a session begins. A lane that is stopped in this way counts as lost from its last entry known to be committed,
so `--accept-loss` may give up a few last entries that the new leader would have committed. They are within the time that it names.

**What that left.** The node that is elected had to have been told. If gossip had not reached it and that one message was lost, or the only node that knew was away, the lane still committed, and an owner could give a wrong final.
So could a leader that had been paused through the lost terms, and was never elected again.

**Second fix.** A lane can have gone back only if a quorum of its voters has restarted, and none of those has caught up since. The node that is then elected asks every member what it knows, and leads only once all have answered
(`EvidencePoll`). Those voters refuse a leader of the term that they found, so it must be elected and ask too. Status names the node that is awaited.
A dead node with the proof looks like a dead node without, so the limit that the wait now has [allows a wrong final](only-witness-of-rollback-is-away.md).

**Test.** In `LostEntriesTest`: `aLaneThatWentBackCommitsNothingMoreThoughItsNewLeaderWasNotTold`, `aLaneWaitsForTheOnlyNodeThatMayKnowOfLostEntries` and `aLeaderThatSleptThroughTheLostTermsCommitsNothingMore`.

**Cost.** Availability: if two holders of a lane restart together while any other member is dead, all finals wait until that counts as away.
At first the wait had no end, and the lane saved no events. That was [a new bug](restart-with-dead-member-stalls.md): it now leads after a moment, and only its frontier waits.
Every such restart takes a round trip to the furthest member longer, and 0.3 s more for each 96 members. At a start of the whole cluster, each lane asks every node.

**What no fix can do.** If no member knows of the entries, nothing shows the loss: see [two-rolled-back-drops-new-events](two-rolled-back-drops-new-events.md). Nor is a member waited for that is away, declared gone,
or still joining, since that may never have been started. If it turns up with proof, the lane stops then, but may have given finals.
