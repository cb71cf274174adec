# Gossip that was held up past a revert cut the lane too late

**What it took.** A lane's holders are reverted unnoticed and run on. A witness's gossip from before the revert arrives only then, and every witness is lost before the loss is accepted.
The old entry must also be ahead of the lane, so that it fits behind those of the new run.

**Seen in simulation.** The snapshots ended at entry 375. With gossip held up for 6, 10 and 16 s, the lane kept 374, 438 and 498 entries.
Windows just after the snapshots could so stay final without their lost events.

**Cause.** A trail took an entry that its sender called news, however long the message had taken.

**Fix.** News comes only in the answer to a ping that this process has just sent. [The options](../cutting-a-rollback.md#how-old-is-news).

**Tests.** `RollbackDateTest.gossipThatIsHeldUpUntilAfterTheRevertDoesNotMoveTheCut`, and `LateNewsTest`.
