# A node refuses to move a hold around a restart

**Fixed.** Counts were right, and the refusal allowed a retry.

**Found by.** The trial of `check/run` that restarts a node under a hold, at 67,000 events a second on five crowded cores.

**How it showed.** On 1d4045019 the holding node answered one of 147 calls with 503, "can't reach its replicas, or is still catching up", which breaks promise 94. It had failed that promise once before, also on starved cores.

**Cause.** A node that is silent for some hundred milliseconds loses its lane to another holder, and has it back about a second later. Meanwhile it moved its hold, and the other leader honoured that, but the answer was a refusal.
That run's logs are gone. A new run held, but in it two healthy nodes lost their lanes, each for 0.9 s. Neither had the trial's hold. In the simulator, a pause of 1 s gives this refusal every time.

**A wrong guess:** that a holder's restart makes the home step down. Twenty simulated restarts, with and without a disk, refused none of the calls, which came every 10 ms.

**Fix.** The node confirms a move forward if it has led within the last 5 s, keeps up with the present leader, and the lane has not passed that time.

**What is left.** A node that has no leader in reach still refuses, since it can't know where its lane is. So it does in the first moment after a pause, and cores that are starved enough can still fail that trial.

**Test.** `HoldsThroughRestartsTest.aHoldCanBeMovedWhileAPauseHasCostItsNodeTheLaneForAMoment`.

## A second reading

In the simulator, a hold was renewed every 10 ms through 112 faults: pauses, cuts in one and both directions, and reset connections, of 0.6 to 5.3 s, on 3 and 6 nodes. Each confirmation was compared with another node's frontier.

**Found.** A node that is cut off stops leading but keeps its own term, so it did not count as lagging. It confirmed moves for about 4.5 s, where it had refused within a second, and in the last 250 ms the lane had already passed them.
Now the term must be another holder's (`norByANodeThatIsCutOff`). After that no confirmation was behind the frontier, and pauses of up to 3 s still gave no refusal.

**Not tried:** real processes.

## A third reading

On five real processes at 9c09d5abb, a hold was moved every 50 ms. A node that was cut off confirmed moves for 0.6 s, and none behind another node's frontier. After pauses of 1.5 and 3 s it refused none.

**Found.** After a pause of 6 s it [may confirm a move that its lane has passed](hold-confirmed-after-a-long-pause.md).
