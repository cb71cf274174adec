# A lost region at 400 nodes

**Problem.** Measured from outside at commit dee1ede, killing the largest of six regions made final results up to 8.5 s late, because each node that
stood in for a dead owner replayed all lanes. ([The architecture](../ARCHITECTURE.md) explains these terms.) Five changes answer that, and each has its own page: [snapshots](snapshots.md), [the relays' backlog](relay-backlog.md),
[failing over](failing-over.md), [slow start](slow-start.md) and [the usual window](the-usual-window.md). They were made in
[a simulation that charges for work](charging-for-work.md). This page has what real machines then showed, and what is left.
[The tables](runs-on-separate-machines.md) call the two runs on 400 machines A and B.

To find the cause of a slow window, we had each node log when it reached each stage
(`-Dorg.slf4j.simpleLogger.log.io.tidemark.host.Milestones=debug`), and set that beside its garbage collections and its CPU in each second.

## What the simulation had not shown

**Adding eight nodes took every node to a full core for 3 s** in run A, and one window took 796 ms.

- Our first guess was the new layout, which every node works out on the thread that runs its protocols. That did take 327 ms on a cold JVM, and now takes 29.
  But the CPU rose 2 s before the change was accepted.
- The cause was the joining nodes. They own no partition, and opened their feeds before gossip had told them where the present was. So all
  lanes were read from their start. Before snapshots, the speed of a replay was limited, which had hidden this. Joining nodes now wait for that gossip.

In run B the slowest window took 354 ms.

**The owners of the hottest partition paused for 110 to 270 ms,** when their heaps grew into memory that had never been touched.
We compared JVM flags on 48 machines, with 45% of 240,000 events/s on one key, and Virginia killed and restarted. Each is one run of 85 s.

| Flags | Longest pause, ms | Pauses over 25 ms | Slowest totals / pairs, ms | From its start until a node serves |
|---|---|---|---|---|
| A first heap of 384 MB, as before | 341 | 26 | 705 / 974 | 3.5 s |
| A first heap of 1.5 GB | 51 | 6 | 593 / 609 | 4.5 s |
| That, and compiler threads at a low priority | 42 | 1 | 838 / 842 | 4.6 s |
| That, with ZGC | none over 8 | 0 | 656 / 703 | 7.2 s |

Windows in calm were the same with all four. A node that has a machine to itself now starts with a quarter of its heap, up to 1 GB, which
is well above the 610 MB that the hottest owner used. The other two options bought no better windows, and the priority flag prints a warning unless run as root.

**Each lane's leader told both followers of every sync,** which was a fifth of the messages that the five changes had added. The far follower now hears
of a sync only if finals wait for its entries. Simulated at 48 nodes, a node's messages fell from 947 to 924 a second, and no window changed.

## Why a cut costs more than a kill

We first blamed the placement of relays. us-west has the relays for Virginia's and Tokyo's lanes, and we believed that they all fail over to Virginia. **That was wrong:**
the layout gives them to London and Singapore, and Virginia gains no relay. What Virginia does gain is us-west's producers, and its partitions' stand-in owners.

A simulated cut that is everywhere at once cost at most 567 ms at 400 nodes, in three seeds. But the test network takes a second or two to apply one.
`--fault GRADUAL_CUT` gives each node its own moment within 1.5 s, and that did show the miss. At 48 nodes, the slowest totals of six seeds went from 514 to 608 ms to 572 to 1,362.

A relay in us-west may have lost the holders of one lane, and still reach its owners. It goes on speaking, and says that it is stale. Owners give such a relay
1.5 s to find the lane again, and a silent one at most 350 ms. So they wait until their own link to it is cut as well.

The table has the slowest totals in ms, with `--nodes 400 --load 5000 --set horizon=3s --fault GRADUAL_CUT --for 9`. For these runs and those at 48 nodes, the producers were changed
to leave nodes that refuse them, as real ones do; that change was not kept. The code is from before streams had credit in messages.

| | seed 1 | seed 7 | seed 13 | stand-in streams opened |
|---|---|---|---|---|
| As it is | 820 | 1,558 | 1,646 | 11,300 to 11,800 |
| Every second row's stand-in relays in the leader's region, and not the far follower's | 819 | 1,572 | 1,687 | 10,800 to 11,300 |
| A stale relay gets 350 ms | 687 | 940 | 924 | 16,300 to 17,000 |

**Spreading the stand-ins gains nothing,** nor did it with a cut that is everywhere at once (542 against 544). We did not try keeping stand-in owners off the hot
column's relays: no task waited over 17 ms in the slowest windows of seed 1.

**The shorter wait meets the bar, and changes nothing in calm, but at first we did not keep it.** With it, seed 6000800, a flood, did not recover within 30 s; without it, that seed passes. Seven other flooded seeds
and 150 ordinary ones passed. We suspect its further stand-in streams: in kills at 48 nodes with a slow takeover, it opened 79 to 140 instead of 16, for the same windows.
It is the commit "Ask a stand-in as soon for a relay that has lost its lanes as for a silent one", with a test. Not tried: the short wait only while gossip says that the row has got further elsewhere.

**It is in use since a node allows for [its own delay](own-delay.md),** with which that seed passes. It also made a node that was back from a cut ask stand-ins for its own
relays, which raised what was read from the lanes from 1.85 to 2.07 times the calm amount. So such a node now waits for its own relays. We have not repeated the 400-node runs since.

For the first six seconds of a cut, the usual window takes 336 ms. The slowest of us-west's lanes are then led from Virginia, where their relays are, and those learn of each commit 82 ms later than under a leader in Tokyo.

## Floods that did not end

A few of 20,000 simulated runs did not recover within 30 s of a flood of events, because late streams made owners open ever more streams.
[Credit in messages](stream-flow-control.md) left one such run in 20,160 new seeds, and [allowing for a node's own delay](own-delay.md) left none in 20,160 more, at commit e2f38a3.
Those two changes, and the cures for a cut and a restart below, have been timed only in the simulation. The figures from 400 machines are older.

## What is left

| Miss | Cause | Next idea |
|---|---|---|
| A cut of us-west costs 1.0 to 1.2 s | Probably [relays that reach their owners but not their lanes](#why-a-cut-costs-more-than-a-kill), while the test network applies the cut. Virginia's busiest machines also stay at 160 to 174% of two cores, which the simulation does not show | A stand-in is now asked sooner for such a relay. Time it again on machines |
| Windows take 0.7 to 0.9 s about 6 s after a region's death | 268 changes of holders and 66 snapshots begin within 2 s. In the simulation, copying more slowly did not help | Place stand-ins by load, and spread the changes of holders over several windows |
| The slowest calm window takes 283 to 317 ms, and not 260 | A window waits for the slowest of 400 machines. Some delays were garbage collections, and we suspect lost packets for others, but have not shown it | Feed each relay from two holders while a window's end is awaited, and measure what that costs |
| Pairs take 276 to 309 ms, and not 275 | They wait for half of the widest stamp, and then for the next [step of the frontiers](frontier-steps.md) | Let the steps follow the widest stamp |
| A planned restart in us-west added about 220 ms | Subscribers were sent to far owners before a stand-in was ready. [That is mended](planned-restarts.md#under-load), but explains only up to 139 ms in the simulation, and not the slow window 4 s later | Time it again on machines |
| Provisional totals take 278 ms at p99, and not 250 | At 400 nodes a step is 60 ms long | Steps of 40 ms give 229 in the simulation, for 24% more messages |
