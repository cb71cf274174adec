# A joining node's lane that has lost most of its holders

A new node's lane runs before the node is activated. If most of its holders die in between and are removed, [the node stayed joining](bugs/joiner-loses-most-holders.md), or [was activated and stopped all finals](bugs/joiner-stays-joining.md).
The lane has no events, but it may have committed entries, so nobody can safely begin it again.

## The lane is reseated

Every earlier option tried to begin the lane again, which means cutting copies. **It does not have to begin again.** Removed nodes are not listened to, so only members' copies matter, and the best of those covers all the others.
The home surveys every member, and gives the lane a joint configuration: on one side itself and the member with the best other copy, on the other the usual holders. The ordinary election and the ordinary end of a change do the rest (`LaneReseating`).

| Option | Why not |
|---|---|
| A new generation, agreed as a change of members | Copies are cut only while a disk is opened, so several engines restart at once. And where 0.4.0 has activated the node, the frontier stands still, so no change can be agreed |
| The nodes record a loss that gives up nothing | All members freeze, and a record needs every one. One death meanwhile would stop all finals, for a hang that stopped none. A way to abandon a ballot would have to be built |
| Elect nobody until the activation | Built once, and taken back (below). It does nothing for lanes that have entries already |
| Have the new holders skip to a high entry number | The entries before it would be a gap for every later holder, the cold store and the audit |
| **Reseat** | Chosen. No new message, no freeze, no cut, and the same steps mend a lane that 0.4.0 has activated |

It costs a wait for every member, [also for one that is declared gone](bugs/reseating-skips-a-gone-member.md). Status names the silent ones.

Three objections had been raised against leaving removed voters out, and each needed a rule:

- *A learner may have committed more than the voters that are left.* So all members are asked, and the best copy is in every quorum until the change ends.
- *A crash may take a member's layout back.* So an answer counts only once the removal is on that member's disk. `model/join.pml` breaks without either rule.
- *Copies may have gaps that nobody can fill.* This was real: a test's learner skipped 61 entries just before both holders died, and the node stayed joining. Now no follower of a joining node's lane skips what the leader's journal still has.

Two more came from reading the code. A removed leader may have named an entry that no member has, which passed for a rollback and stopped the reseated lane. Such entries of earlier terms now prove nothing, if they are from before the lane counted.
And a disk that is lost or removed may know a higher term than any member. So the new term follows from the time of the removal. That time is the same for every process of the home, so a late choice by a replaced one outranks no leader.

A sweep over 20 seeds, with three and five holders, found that the removal itself could wait for ever, in 10 of them. A member that still voted in the dead lane was not whole, and a removal waits until all are. So a joining node's lane that has lost its quorum to leaving nodes now counts for no other node's health (`LaneConfiguration.isDeserted`).

**A wrong guess.** The first test of the gap passed without the rule. The paused home found the missing entries waiting when it woke, so the tests now drop those.

## Electing nobody until the activation: taken back

**The design below ended that hang, and was taken back,** since it broke the recovery from lost disks in one seed (see the end). The rest of this page describes the commit "Elect a joining node's first leader only after its activation".
It had no second reading, and never ran on real processes.

### The options

Only the last was built. The others were thought through.

| Option | Why not |
|---|---|
| Agree on a new generation of the lane as a change of members. We had called this the sound way | It is sound, but large. Each old copy must be cut, which needs a restart of that node's engine. A generation that no record of a loss explains passes for a lost record, in `Attempt`, `ForgottenEnding` and the audit. And clients of 0.3.0 read the list of changes, and know no new kind |
| Let the nodes record a loss by themselves | All members stand still for a hang that stops nothing |
| Leave removed voters out of the lane's quorums | A learner may have committed more than the voters that are left, and their copies may have gaps that nobody can fill |
| Put the home into every quorum while it joins | The lane can't move while the home is down, which is a new hang |
| Elect a leader, which appends nothing | Its stamp on the configuration must still be outranked, and it can't hand over without an entry |
| **Elect nobody until the node is active** | Chosen. There is then nothing to cut or outrank |

The layout already orders removals against the activation. A first leader knows of the activation, so it knows of every removal before it, and counts none of those nodes. A configuration that has lost its majority while its node was joining can therefore never elect, whoever still runs.

The activation now waits until the home could be elected: no voter is blank, a quorum is in touch, the home knows the time, and its poll for a rollback is over. The election falls into the 3 s between the activation and the time from which finals count the lane.

`model/lane.pml` is unchanged. It leaves out founding and the poll, and the new rule only forbids elections.

### What it costs

In a simulated cluster of five, the first entry was committed 0.6 s into those 3 s, and after 1.6 s if the home died at its activation. Nodes that are added cost finals nothing new. These are means over six seeds, in ms:

```sh
./tidemark simulate --calm --nodes 6 --seeds 1..6 --fault ADD_NODES --for 12
```

| Slowest window while nodes are added | Totals before | After | Pairs before | After |
|---|---|---|---|---|
| 6 nodes | 441 | 441 | 522 | 522 |
| 24 nodes | 275 | 275 | 385 | 384 |

**A wrong guess.** At first only the home had its poll's answers. When it died at its activation, the holder that was elected polled for itself, and waited for the dead home to count as away. Finals stood still for 2.4 s.
Now the home reports that its poll has found nothing (`LANE_IS_NEW`), which spares the others theirs until some voter restarts. If that report is lost as well, the wait is still there.

**A second one,** found by `--disasters --seeds 10`. An active lane without any entry had meant lost disks. So a `recover` that was running at the activation recorded a loss where there was none.
The empty copy of a joined node's lane now counts as lost only if it is blank (`LaneRemains.hasNothing`).

A holder that dies while the node joins is now replaced only after the activation, and no longer before it.

The simulation's check had let a destroyed disk count in the lane of a node that was removed while joining. Such lanes now have no entries, unless a loss has just been recorded, so that allowance and its test are gone.

**Why it was taken back: `--disasters --seeds 10` fails,** and passed before. All three founders are lost 0.4 s after three nodes began to join, and one founder's disk comes back after the loss is accepted.
That node now finds that it is of another cluster, and asks for its folder to be emptied, which the simulated operator does not do. So the cluster never becomes whole.
The likely cause, by reading: joining nodes used to have committed entries, and now have none, so `Remains.isRestore` takes the loss for a restore.
