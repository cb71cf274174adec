# A lane that was known to have gone back committed once more, and finals changed

**How it showed.** Clause 110 of the outside check, with seed 9500, on six nodes. Two holders of a lane were restored together while the third was cut off. They heard nodes that knew of the lost entries for 4 s
before the third came back. The lane did stop, but 6 of the 40 lost events, whose finals had been given, got another final without them first.

**Cause.** `RollbackCheck` held what others had seen against the committed entries only. Those merely look behind until the new leader commits. That same commit moves the frontier
for a relay that had not read the lost entries.

**Fix.** Each holder keeps the furthest committed entry that it has been told of. If it is elected and its whole log lacks that entry, it does not lead.
It stops the lane once a quorum backs it in reports that were sent after it was told (step 21 of [the protocol](../docs/lane-protocol.md)). Older votes prove nothing, since a later leader may have committed the entry.
Comparing terms would not do either: a later leader also commits entries of earlier terms.
The third holder may be elected before gossip reaches it, so the others name the entry to it when their sessions begin.

**Test.** `LostEntriesTest.aLaneThatIsKnownToHaveGoneBackCommitsNothingMore`. Without the fix, the lane commits again in all four stories, and in one an owner gives the final 0 for 1,200.
`LateVotesTest` shows that a node which is elected by old votes does not stop a sound lane.
`aStandInThatStartsLateStopsTheLaneAndItsEntriesAreKept` was wrong: gossip that was still on its way stopped the lane before the stand-in started. It now waits for that to pass, and checks that the lane runs until then.

**Cost.** No format changes. A holder that lags sends one more small message when a session begins. A lane that is stopped in this way counts as lost from its last entry known to be committed,
so `--accept-loss` may give up a few last entries that the new leader would have committed. They are within the time that it names.

**What is left.** The node that is elected must have been told. If gossip has not reached it and that one message is lost, or was sent before its sender knew, the lane still commits before it stops.
See also [two-rolled-back-drops-new-events](bug-two-rolled-back-drops-new-events.md).

**Test of what is open.** `LostEntriesTest.aLaneThatWentBackCommitsNothingMoreThoughItsNewLeaderWasNotTold`, an expected failure. The third holder gets neither gossip nor that message for 3 s, and the lane commits
in a new term before it stops. No final is wrong in that story. One is in the story of [gossip-forgets-rollback](bug-gossip-forgets-rollback.md), where no holder has been told.
