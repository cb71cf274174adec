# A home that was paused for over a horizon passed a hold that was on every holder

**Found by.** An independent tester, on real processes, who attacked [an earlier fix](restarted-home-passes-its-holders-hold.md).

**How it showed.** A producer was 15 s behind, and kept moving its hold on all three nodes. One was paused for 35 s, or came back with an empty disk. It then moved its lane to the present, and refused the hold and the events as `frontier-passed`. No saved event was lost.

**Cause.** Its own copy of the hold was gone, and a home heeded its holders' notices only after a start with saved holds.

**Fix.** A home heeds them whenever it takes its lane back, until no other holder has a hold (`Ingest.limitByOtherHolders`). That can't stop finals:

- The sender of a notice keeps its own lane back too, so finals wait for that hold anyway.
- A notice tells only of its sender's own holds, and never of another notice. So two homes can't keep each other back.
- A forgotten hold lapses after a horizon. A notice ends with its sender's connection, or after 5 s of silence.
- No notice keeps a lane more than a horizon back.

**What failed.** At first a home heeded them for one horizon at most, for fear of such a stall. An independent tester then moved a hold only on the other holders, and the home passed it a horizon after its return.

**Tests.** In `HoldsThroughRestartsTest`: `andOneWhoseOwnCopyIsGone`, which at first required that refusal and now forbids it; `homesThatHeedAHoldDoNotKeepEachOtherBackOnceItHasEnded`; and `aHomeThatHasSeenAllHoldsEndDoesNotHeedLaterOnes`.
On three real processes, a held event was refused 50 s after the pause with that limit, and saved without it. The hold was then left to lapse, and both times finals were current 29 s later.

**Cost.** While a home heeds them, `held_back_by` may name it, though only another holder's status lists the hold.

**What is left.** By reading: a home without a copy relies on a notice having come before it leads. They are sent every 500 ms, and it must have kept up for that long.
