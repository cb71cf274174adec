# Gossip that is held up past a revert cuts the lane too late

**Open.** A trail takes an entry that its sender calls news, however long the message took.

**What it takes.** A lane's holders are reverted unnoticed and run on. A witness's gossip from before the revert arrives only then, and every witness is lost before the loss is accepted.
The old entry must also be ahead of the lane, so that it fits behind those of the new run.

**Seen in simulation.** The snapshots ended at entry 375. With gossip held up for 6, 10 and 16 s, the lane kept 374, 438 and 498 entries.
Windows just after the snapshots may so stay final without their lost events. In these runs none did: all earlier windows were incomplete anyway.

**A way out, not tried.** Take news only from a message that shows that its sender has heard from this process.

**Test.** `RollbackDateTest.gossipThatIsHeldUpUntilAfterTheRevertShouldNotMoveTheCut`.
