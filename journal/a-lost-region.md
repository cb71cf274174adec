# A lost region at 400 nodes

**Problem.** Measured from outside at commit dee1ede, killing the largest of six regions made final results up to 8.5 s late, because each node that
stood in for a dead owner replayed all lanes. ([The architecture](../ARCHITECTURE.md) explains these terms.) Five changes answer that, and each has its own page: [snapshots](snapshots.md), [the relays' backlog](relay-backlog.md),
[failing over](failing-over.md), [slow start](slow-start.md) and [the usual window](the-usual-window.md). They were made in
[a simulation that charges for work](charging-for-work.md). This page has what real machines then showed, and what is left.
[The tables](../docs/real-machines.md) call the two runs on 400 machines A and B.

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

## What is left

| Miss | Cause | Next idea |
|---|---|---|
| A cut of us-west costs 1.0 to 1.2 s | That region has the relays for the lanes of two others, so a third of all rows fail over at once, to Virginia, whose busiest machines then stay at 160 to 174% of two cores. The test network also takes a second or two to apply a cut everywhere | Spread each region's stand-in relays over two regions, or give up the 22 ms that this placement gains in calm |
| Windows take 0.7 to 0.9 s about 6 s after a region's death | 268 changes of holders and 66 snapshots begin within 2 s. In the simulation, copying more slowly did not help | Place stand-ins by load, and spread the changes of holders over several windows |
| The slowest calm window takes 283 to 317 ms, and not 260 | A window waits for the slowest of 400 machines. Some delays were garbage collections, and we suspect lost packets for others, but have not shown it | Feed each relay from two holders while a window's end is awaited, and measure what that costs |
| Pairs take 276 to 309 ms, and not 275 | They wait for half of the widest stamp, and then for the next [step of the frontiers](frontier-steps.md) | Let the steps follow the widest stamp |
| A planned restart in us-west added about 220 ms | The slow windows came when it stopped, and 4 s later. We have not found out why | Replay that restart in the simulation, under load |
| Provisional totals take 278 ms at p99, and not 250 | At 400 nodes a step is 60 ms long | Steps of 40 ms give 229 in the simulation, for 24% more messages |
| A few of 20,000 simulated runs do not recover within 30 s of a flood of events | Owners whose streams are late ask more stand-in relays. Each of those reads the lanes again for that one owner (a *private merge*), which delays the streams further. [The open rows](bugs.md) have the details | Share private merges between owners, and count messages against a stream's credit |
