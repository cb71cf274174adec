# The simulation

**Problem.** The promises must hold under any mix of faults, and the bad mixes are rare and brief.
Real processes give a few of them a minute, and never the same one twice.

**Choice.** The production `Node` runs on a `Host` whose loops, network, disk and clock come from one
seeded thread (`simulator.world`). A seed draws a cluster of one node or of 3 to 13, with 3 or 5 replicas, its settings, and a few
kinds of `Fault`. `SeedRun` runs load under those faults, heals them, requires recovery, and
then holds every receipt and answer against the logs. `check.Promise` lists what is checked.

- **A few faults to a seed, most of them on one lane's holders.** With all faults at once the cluster
  is simply down. A fifth of the seeds get only faults that must be tolerated, one at a time; there
  each window must be final within 2 s. In a third of the seeds with overlapping faults, one or two links stay broken.
- **Answers are judged at the end**, against all the logs, by a brute-force oracle. So a final that a
  later event would have changed is wrong, whenever it was given.
- **Owners that are catching up are asked every kind of query,** 400 times a second, in one in eight of the seeds with overlapping faults (`RecoveryReader`).
  One key's events are sent again up to two horizons later. Random faults seldom start an owner over windows that it has stored, so one sequence in six does only that (`OwnersStartOver`).
- **"Synced" is checked without the journal's reader:** at each receipt and commit, the bytes must be
  found among the synced bytes of a majority's disks.
- **A job runs at one instant**, so a crash between jobs never finds a half-written batch. A separate
  fault cuts the power at the nth write or sync inside a job.
- **Disks also hang, fail reads, stay full and keep a failed sync's pages,** and in a third of the seeds
  [buffers, caches and credits are tiny](disks-in-trouble.md) (`host.SizeLimit`). An entry that has been packed is the one
  thing whose sync is checked through the journal's reader.
- **One worker may stall alone,** so that the journal and the chunks drift apart. After each fault, every committed entry of that node's lanes must
  still be synced on a majority, read through the journal's reader. Runs with `keep`, a change of members or an accepted loss leave that out.
- **A journal is damaged or deleted under its running node** (`HARMED_JOURNAL`), which must not stay `whole` for longer than a pass of its scrub.
- **Timers are a wheel of wheels**, since 4,000 nodes have about a million messages in flight. No
  other scheduler was built; in profiles this one takes 3 to 4%.

A seed costs about 0.2 CPU seconds once the JVM is warm (1,501 seeds in 297 s, on earlier code). It has
about 18 simulated seconds, 13 faults, 700 saved copies and 1,100 checked answers. What it found is in
[bugs.md](bugs.md). 10,000 new seeds on the final code [found nothing](final-check.md).

## Does it find bugs?

The plants are patches in `simulator/src/test/resources/plants`. `PlantsTest` compiles each into
a class loader of its own, and requires a seed that fails with the plant and passes without it. A patch
that no longer applies fails the test. Seeds that failed, of the first 40, when the plants were written:

| plant | seeds | plant | seeds |
|---|---|---|---|
| the journal never syncs | 40 | archive checksums ignored | 16 |
| first arrival wins among copies | 39 | a resumed subscription repeats | 15 |
| an event saved behind the frontier | 35 | a frontier accepted without its data | 9 |
| gossip closes windows | 34 | a receipt before the sync | 4 |
| a silent lane skipped | 24 | a clock that is never checked | 1 |
| pairs final with the totals | 17 | a wiped node votes | 1 |
| ids lost at a restart | 16 | | |

The last was luck: after the schedule changed, the first seed to catch it was 145. Bugs that need three
blows in one place want thousands of seeds, and the 200 in the tests are only a tripwire.

The fourteenth cuts an honest node's stamps off at a fast stand-in's promise. A fault made for it found
it in 1 of 1,500 seeds, since a clock that leads by more than a hand-over takes is mostly noticed. With
the honest clocks widened to the limit as well, it is 9 of 1,000. Ten more each take a rule out of
[changing holders and silencing replaced processes](changing-holders.md); seven of them are caught by a written story instead of a seed. Two let
a follower commit too soon.

## Sequences of disk losses

**Problem.** An outside review split lanes with faults that no seed could draw. A backup never outlived another disk's loss,
a replaced process woke within 4 s, and no seed declared a disk gone. Each of those splits takes five to ten steps in order.

**Options.** More kinds of overlapping fault would leave the order to luck: the one split that seeds had found came twice in
60,000. Replaying the review's stories would find only those. So about a quarter of the seeds now run a `FaultSequence`, whose steps
wait for the cluster to react, and which draws the nodes, the kinds of absence and loss, and the moments:

| sequence | what it does |
|---|---|
| `SUCCESSIVE_DISK_LOSSES` | Holders go away, and the voters are backed up in mid-change. One may hang and be replaced. They are emptied or restored in turn, each once every node is `whole`. The last starts beside only the old voters and the hung process, or loses its disk during a swap |
| `ONE_DISK_GONE` | A holder is cut off while the lane moves on. A disk is destroyed, and every node is told `--gone`, the one that is cut off too. Finals must resume without that disk |
| `MOST_DISKS_GONE` | The same with a majority of the disks, and `--accept-loss`. A disk is destroyed only if the others still have every committed entry, so all the usual checks apply |

In every seed, a lost disk now counts as lost until its node says that it is `whole`, and any earlier backup may be restored.
During the last two sequences the voters are backed up every 0.7 s. Once all nodes are whole again, one of them is mostly restored from such a moment, beside a voter that lags.

On the engine of dee1ede, before the fixes (seeds as they were drawn then):

| bug | seeds that found it | among them |
|---|---|---|
| a replaced process and two holders | 28 of 272 with successive losses | 48, 139 |
| a backup revives an old configuration | 8 of 272 | 117, 474 |
| a replaced process, three holders and an emptied former holder | 15 of 272 | 290, 375 |
| an emptied node becomes a voter on an old report | 2 of 272, and a third stall that was not traced | 406, 1165 |
| a true `--gone` makes a stale node force a healthy lane | 6 of 595 with one disk gone | 1979, 3833 |

The failures were sorted by the faults that they had and the promise that broke, and not each traced. For that run, entries of
lanes with fewer than three voters were looked for on all disks, as that engine counted learners. Each fix now has a plant;
that for the old report must also take out the fence that a start puts on its earlier process, which voids the report too.
On the new protocol, `MOST_DISKS_GONE` found [five more bugs](bugs.md), two of them wrong finals.

Of 4,000 new seeds after those fixes, none broke a promise of safety, and four stalled: three because early damage kept a lane from being founded,
and one on a leaving node. Both causes have been fixed since.

The sequences cost little. On a busy machine a seed without one took 0.57 CPU seconds, and seeds with the three took 0.86, 0.53 and 0.66.

**Wrong guess.** An emptied node was at first started again at once, and only 2 of 327 seeds found the second and third bugs.
Its former peers were still writing to it, and so reminded it. It now mostly stays down for 1 to 3 s.

## Scale

`./tidemark simulate --seeds 1 --nodes N --calm`: no faults, the six regions' distances, clocks within
100 ms, and a batch at each node every 10 ms, so that lanes and feeds tick at their busy rate. One seed
each, over three windows. Time to final is until the last region's subscriber has its last total.

The figures from 100 to 4,000 nodes, and their plot, are in [gossip-shape.md](gossip-shape.md).

Without `--load`, computing takes no simulated time, so these times are the protocol's own floor. The run at 1,600 nodes
took 336 CPU seconds and 6 GB.

## What it does not show

- Sockets, TLS, HTTP, or real threads and their races. Work takes time only in [some seeds, and with `--load`](charging-for-work.md).
- Some of what can happen around a real loss of committed entries: [the disasters](simulating-disasters.md) list it.
- The removal of a node that was declared gone, or the command that declares it. Seeds tell each node directly, and then start the lost ones empty.
- Recovery after a cluster was started with clocks that are far ahead. Its frontiers are then in the future, and
  only the answers' rightness is checked.
- Days of running. Days [are skipped](clock-jumps.md#faults-that-last-for-days), with nothing running.

## Wrong guesses

- The first check of halts allowed only a failed write or sync. A node also halts, rightly, when one
  header is corrupt in both of its copies; it must still recover on restart. The first
  allowance for that was too wide: any `IOException`, even after a wipe. Now it is one kind of exception,
  on a disk whose bytes were flipped.
- Calls after healing were repeated every 2 s, because a halt loses them. That would also have hidden a
  live node that never answers. Now only a restart, a refused event, or an owner that declines because
  its finals were corrupted earns another try. Leaving out the last failed 2 of 6,000 seeds, wrongly.
- "A provisional result can't exceed the saved copies" looked too weak to fail. It found a bug.
- Subscribers that asked through a node made that node a peer of every other. The Java client asks
  owners directly, and so do the calm run's.

## Three sweeps after members could change

Each had about 20,000 new seeds, on 12 virtual machines of 8 cores, and took 9 to 12 minutes. **None was clean.** The failures have rows in [bugs.md](bugs.md).

| commit | seeds | failed | of those, safety |
|---|---|---|---|
| 3c4a22c | 100001..120400; about 1,300 did not finish, because the check of synced entries was slow | 10 | none |
| 05105ea | 200001..220400 | 8 | none |
| 4a21367, with stricter checks | 300001..320400 | 10 | two, with one cause: a replaced process wakes after its lane's only other holder has lost its disk |

The third sweep found what the first two had not, so one sweep of this size does not exhaust the simulator.

## Three sweeps after quorums stopped shrinking

Each had 20,160 new seeds, and ran after the fixes for what the one before had found.

| first seed | failed | what failed |
|---|---|---|
| 1000001 | 7 | Two broke `LOGS_AGREE`, which is a promise of safety. Three were false alarms about digests, and two were stalls in replaying the lanes |
| 2000001 | 1 | Seed 2018918 broke `KEPT_LONG_ENOUGH` |
| 3000001 | 2 | No promise of safety was broken. Seeds 3005981 and 3011889 stalled, and so broke `RECOVERY` |

The third sweep was clean for safety only. As before, the second found what the first had not.

## Two sweeps after work was charged for

Each had 20,160 new seeds. **Neither broke a promise of safety, but neither was clean:** in each, five seeds had not recovered 30 s after healing.

| first seed | commit | seeds that broke `RECOVERY` |
|---|---|---|
| 6000001 | e0fc3d2 | 6000800, 6003504, 6007736, 6009636 and 6019991. The third and the last have passed since b7c612f |
| 7000001 | 5dc6bce | 7005362, 7013257, 7018393, 7018838 and 7019965 |

All ten flood the cluster, and in all of them streams to stand-ins kept the network congested after the flood had ended. They pass since streams have
[flow control](stream-flow-control.md), and recover sooner since a node allows for [its own delay](own-delay.md).
