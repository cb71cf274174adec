# Changing a lane's holders, and silencing a replaced process

**Problem.** A lane's holders were fixed. With a region down, one more failure stalled all finals: for 104 s on
`attrition.json` at 24 nodes (not our own measurement). And a hung machine that had been replaced could wake
beside one holder and confirm other entries, so that two nodes gave different finals.
[docs/internals/lane-protocol.md](../docs/internals/lane-protocol.md) has the protocol that came of both.

A lane no longer drops a holder, or runs with two: [never-shrink-a-quorum.md](never-shrink-a-quorum.md) says what has changed since, and why.

## Where the configuration lives

The options were compared on paper. Only the last was built.

| Option | Why not, or what it costs |
|---|---|
| An entry that seals the log and names the next holders, as in BookKeeper and Delos | Truncation, `keep` and a follower that skips ahead must all take care of that entry. A node with no log still has to be told who holds the lane, so a second way of passing it on is needed anyway |
| One holder added or dropped at a time, as in Raft | Unsafe with a lost disk. From {A,B} to {A,B,D}, A and D are a majority before B has heard of D. If A is then emptied, it asks only B, and what A and D confirmed is lost. The model shows this as `WITHOUT_JOINT_QUORUM` |
| **A value beside the log, as in MongoDB, with joint consensus** | Two rounds for each change. Entries keep their format, and any node can tell any other what it knows |

We had meant to add the stand-in first and then drop the absent holder. But a learner can't know that it is only a
learner: its disk may be old. So it must hear from every voter, like any start, and the absent one is a voter. Dropping
first needs no second rule. The price is that the lane has two holders for the moment that the learner needs.

Dropping a holder also does all that the [pledge](broken-links.md) did, so the pledge and its four rules are gone.
Its stories passed unchanged against the new protocol (`ShrinkingTest`). The operator's word replaced the salvage mark,
and no longer needs every node stopped.

## A process that was replaced

Boot ids were random, so a holder could not tell which of two was the newer, and took whichever spoke last. Now each
start takes a higher number, in each lane. Our first thought was that holders need only pass the numbers on, as in
diskless recovery. That fails when both other holders restart while the two processes live, so the numbers are saved too.

A wrong order to stop would be bad, because nothing restarts the node. A late message from a start that failed could
have caused one. So a process asks first and claims afterwards, and of two equal numbers a holder keeps the first.

One number for the whole process would have been simpler to explain. But lanes admit at different times, and a process
that is still starting in one lane must be free to raise its number there, without reviving itself in the others.

## The model

SPIN 6.5.2, three nodes unless it says otherwise, two entries in a log unless it says one. All of these hold:

| Bounds | States |
|---|---|
| 4 terms | 337,127 |
| 3 terms; a disk is emptied or rolled back, and its process lives on | 4,400,765 |
| 2 terms, one entry; two such losses in turn | 497,002 |
| 2 terms, one entry; a disk is emptied and its process lives on; two restarts | 10,760,221 |
| 2 terms, four nodes; a spare takes a place | 2,925,076 |
| the same with one entry, and an emptied disk | 4,445,212 |
| 3 terms; any two changes among two or three holders | 3,819,978 |
| 3 terms, three entries; two changes to a single holder | 14,883,631 |
| 2 terms; three holders become two and three again; a disk is emptied and its process lives on | 5,868,047 |

`model/run` has the smaller of these, and 14 rules taken out, each of which breaks an invariant. It took 6.5 CPU minutes on
a busy machine. The model found no fault in the protocol as designed. It did correct us on why two rules are there:

- **Not leading again in the term found at a start** is not needed among three fixed holders, since all of them have
  silenced the earlier process. It is needed once there is a learner, which may hold an entry that no voter has.
- **Forgetting what an earlier process said** changed nothing in the model with one lost disk, since the floor covers it.
  It is needed when a second disk is lost while the first disk's process still lives.

The model's messages are atomic reads whose results are used later, not queues. That keeps it small enough to finish,
and may hide a fault that needs a message to arrive after its sender has changed its mind.

## The simulation

It has two faults for this. `REPLACED_MACHINE` keeps a hung process alive beside its replacement, and wakes it next to one
holder. `ATTRITION` fails whichever nodes hold one lane, one after another, and brings some back with old disks. Seeds draw
`away_after` as short as a second, so that lanes move within a run. Seeds find three of the ten planted bugs. The other seven need
a story: a plant that forgot the saved holders at a restart survived the whole search of 1,000 seeds, because hellos find them again.
So did one that skips the joint configuration. It had seemed to be found at first, but only while the check did not yet know of new voters.

## Measured

`attrition.json --nodes 24 --per-process 6 --rate 5000 --wan`, one run on a busy machine: every answer was right, and
the slowest window took 1,438 ms. A later run of newer code, with a load average over 50 on 32 cores, was right too, but took
8,790 ms for one window, in the seconds after the twelve dead nodes all came back. In simulated time, where work costs nothing,
that return held no frontier more than 520 ms back. So the cause is probably the work of catching up, and not the protocol.

## Two holders in the same seconds

These figures are calculated, not measured. At 400 nodes in six regions, 601 pairs of nodes share a lane. A pair stalls
finals if the second fails before the first has been replaced, which we take as 7 s. If each node fails by itself once in
T, stalls come at a rate of 601 x 2 x 7 s / T².

| Each node fails once in | A stall comes once in |
|---|---|
| a day | 10 days |
| a week | 1.4 years |
| 30 days | 25 years |

Failures that share a cause matter more. While a region is being replaced, any of the many nodes that share a lane with it
is fatal alone, for those same seconds.

Five holders (two at home, two in the nearest region, one beyond) would outlive any two nodes. A receipt would wait for the
same round trip as now, since the third copy is in the nearest region. Each entry would be sent four times instead of twice,
three of them across regions instead of two, and stored five times instead of three. But the loss of either region with two
copies would still leave no slack, and every start would wait for four nodes. We kept three.
