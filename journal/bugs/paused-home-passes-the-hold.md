# A home that was paused for over a horizon passed a hold that was on every holder

**Found by.** An independent tester, on real processes, who attacked [an earlier fix](restarted-home-passes-its-holders-hold.md).

**How it showed.** A producer was 15 s behind, and kept moving its hold on all three nodes. One was paused for 35 s, or came back with an empty disk. It then moved its lane to the present, and refused the hold and the events as `frontier-passed`. No saved event was lost.

**Cause.** Its own copy of the hold was gone, and a home heeded its holders' notices only after a start with saved holds.

**Fix.** One rule replaces that: a home heeds them whenever it takes its lane back, until no other holder has a hold, and for a horizon at most (`Ingest.limitByOtherHolders`).
That holds no finals back by itself, since the sender of a notice keeps its own lane back too.

**Test.** `HoldsThroughRestartsTest.andOneWhoseOwnCopyIsGone`.

**What is left.** By reading: a home without a copy relies on a notice having come before it leads. They are sent every 500 ms, and it must have kept up for that long.

**Still open,** with no test. An independent tester then moved a hold only on the other holders. A horizon after its return the home passed it, which the earlier rule did not.
