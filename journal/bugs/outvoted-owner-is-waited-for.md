# A lane waited for a node that could not be elected

**How it showed.** Two of five holders were paused for 2.5 s, which the cluster survives. When the second woke, a lane that had a leader again committed almost nothing for two more seconds, and a window took 2.07 s.

**Found by.** The simulation, with seed 5201289 at 7481fe0c.

**Cause.** Each voter picks the next leader from the reports that it has. One that was paused or is far away has others, and its pick deposes the real winner if its term is the higher of that round.
The winner has appended by then, so the picked node's log is behind, and it can't be elected. It knew that, but all waited out the election's time. That happened three times in a row.

**Fix.** A term's owner reports that it is leaderless as soon as some voter has a better log, and the others that it hears are no quorum. Its peers then stop waiting for it, as they do for an owner that has stepped down.
Only the time of a report changes, and not who may lead.

Our first try counted a silent holder as a possible voter. It cured the seed, but not the story below, in which the old leader is still paused.

**What remains.** The late vote still costs one election. In the story, the longest wait for a commit fell from 936-1,036 ms to 558-614 ms.

**Test.** `OutvotedOwnerTest`, which pauses a second holder at each 10 ms of an election.
