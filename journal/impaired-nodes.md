# Nodes that are slow, starved or short of room

**Problem.** Only silence moved work. A node that still answered kept its lanes and relays however badly it did them, and every final waits for every lane.
On twelve real processes, two disks of one lane with 500 ms added to each sync made every final take 2.2 s. A process that was stopped for 200 of every 220 ms doubled
the time to final. And one disk with 200 MB free made four nodes refuse events, with spare nodes idle beside them.

All that the cure needs was there: a holder that is stopping is swapped while it still votes, a node in its slow start is no relay, and an absent owner gets a stand-in.
What was missing is a verdict that is right often enough, and does no harm when it is wrong.

## Who judges

Only the last was built.

| Option | Why not |
|---|---|
| Each leader times its followers | It sees three to five nodes, so it can't tell two slow disks from a slow cluster, and nobody times the leader. Relays and readers would each need a judge of their own |
| The node goes deaf, as for [a disk that hangs](disks-in-trouble.md) | Two slow disks of one lane would take its majority with them. They must vote until they have been swapped |
| A fixed limit | At peak load, or on one busy machine, every node passes it |
| **The node times itself, and compares itself with all others by gossip** | Only it can tell its disk from its loop from a link. There is one verdict, so nobody disagrees. Gossip lists only the nodes that are not well, so in calm it grows by one byte |

## What is measured

A timer of 50 ms shows how late the loop is, and each write to the journal shows the disk. A write is excused the time that its bytes take at 50 MB/s. Otherwise the holders of the
busiest lane would look ill, and the load would be chased round the cluster.

A mean is ruled by one long pause, and a median over samples by the many quick turns between two pauses. So `RecentDelays` weighs each delay by the time that it stands for, but no single one by over a quarter.
A node is in trouble if a third of its last 3 s was spent at 100 ms or more. One pause is never enough, however long it is.

## Guards

| Danger | Guard |
|---|---|
| All are slow, and the first to notice steps aside | It must be over four times worse than all but a few, by news from after its own trouble began, for 1.5 s. Nodes report the delay of a sixth of their time, and judge themselves by that of a third, so shared trouble is known before anyone acts, and is forgotten last |
| Too many are out | "A few" counts the absent and the impaired too, and is under a third, or in a large cluster about a sixth. If nodes go away afterwards, the impaired return at once |
| Disks slow down one by one | Those that are out return once they are no worse than half of the others |
| Flapping | It takes half the delay to stay out. The wait before a return doubles with each relapse, from 2 to 64 s, and the slow start follows |
| One huge key starves its owners, and then each stand-in | A partition gets no stand-in if most of its owners are impaired by starvation |
| A new JVM is late | For its first 10 s only a full disk counts |
| The verdict is wrong | It only chooses among changes that a leader may make at any time. An impaired node votes, leads, feeds and answers until another has taken over |

A node refuses events for others' full disks only if its lane has no quorum without them, or [they are too many to be replaced](bugs/lanes-used-up-each-others-reserves.md). Never refusing would use up the reserves of a majority, and stop all finals.

## Figures

Twelve real processes with `--wan`, three holders and 6,000 events/s, on 32 cores that two such clusters shared. Three runs each, alternately; the median time to final of totals and pairs, in ms.
Every key's count and sum was right. These runs were made before the second mistake below was mended.

| | Healthy | First 10 s: median | First 10 s: slowest | Next 8 to 10 s |
|---|---|---|---|---|
| Two slow disks, before | 349, 274, 303 | 1,433, 2,199, 2,043 | 1,578, 2,208, 2,088 | 1,664, 2,296, 2,119 |
| after | 451, 334, 274 | 1,800, 2,160, 2,092 | 4,748, 4,927, 5,023 | **356, 341, 294** |
| One starved node, before | 357, 285, 312 | 519, 594, 633 | 1,072, 732, 690 | 438, 701, 692 |
| after | 426, 313, 278 | 416, 376, 403 | 506, 728, 577 | **351, 309, 268** |

With that mended, one run on a busier machine gave 288 ms when healthy, at most 2,019 in the first 10 s, and then 293.

With 200 MB free on one disk of twelve, four nodes had answered `disk-full`. Now only that node does, also once it has nothing free (one run each).

In simulated time, by `simulate --calm --nodes 12 --clocks everyday --seeds 1 --for 15 --fault F`: the median of totals from 10 s after the onset, with the verdict switched off and on.

| Fault | Holders | Healthy | Off | On |
|---|---|---|---|---|
| `SLOW_QUORUM` | three | 299 | 1,045 | 298 |
| `SLOW_QUORUM` | five | 361 | 656 | 427 |
| `STARVED` | five | 361 | 546 | 361 |

The three slow disks of the second row include both nodes of a hub, so their stand-ins are in other regions. On 48 nodes the same fault gave 272 ms, from a healthy 241. With `ALL_DISKS_SLOW` and `ALL_STARVED` on six nodes, no lane changed its holders.

The floor is about 3 s until the verdict, a round of gossip, and then two joint changes in a row where both the leader and a follower are slow. Each of those waits for several syncs of the slow disks.
A quicker verdict would have to come before the others' news does.

### Under uneven overload

Hub nodes work far harder than the others, so load alone might pass for a fault, and be chased round the cluster. We pinned each of twelve processes to one core, with `--wan`, folders in memory and
`horizon=10s`, and raised the rate over 40 s. One run each, on a machine that had other work, with the owner that kept rows. No answer was wrong.

| Workload | Offered; saved | In trouble | Verdicts |
|---|---|---|---|
| `everyday.json` | up to 1 million/s; all | one hub node, for a moment | none |
| `everyday.json` | up to 3.5 million/s; 0.8 | up to five of the six hub nodes, for a minute | one, as the backlog drained |
| `one-key.json` | up to 3.5 million/s; 0.5 | the key's three owners | all three, and no other node. Their lanes and relays moved, and the frontier's lag fell from 4 s to about 1 s |

So we saw no cascade. Nor did the simulator give a verdict on twelve nodes with `--load` 100,000 or 200,000 and a kill.

## What we got wrong

1. **We gave an impaired owner no stand-in,** to spare the copy, and only had readers ask it last. Readers beside it then went to another region, and totals stayed at 369 ms instead of 298.
2. **A slow leader handed over at once,** before it had heard that a follower was impaired too. That election needed the slow follower's vote. A leader now goes by the others' figures,
   and first replaces those that are no better than itself. In the simulator that took the slowest window from 2,827 to 1,548 ms, which is what it is with the verdict off.
3. **A node that does not lead its lane refused to move a hold,** but the lane's next leader still honoured it. That had been a matter of moments, and would now have stalled finals for a horizon. The hold moves on, and the answer is still a refusal.
4. The time since the last relapse was first counted from 0, but a monotonic clock may be negative. The first return then took 64 s.

## What is left

[A later change](sluggish-nodes.md) added a much lower threshold for large regions, and replaced the rule for a huge key.

- A slow link impairs nobody. Nor does a process whose loop is on time while its other threads starve, or a disk that is slow only for history.
- A disk that is slow only under load looks well once it is idle. It comes back, relapses, and stays out for longer each time.
- If over a third of the nodes are in trouble, none is replaced, even where that would help.
- A starved process may call its disk slow, since the thread that writes is starved too. A huge key's owner then gets a stand-in, and so does the first of its owners to step aside.
- Half of the nodes may be outside the hubs, and nearly idle. So a hub node that is still late without its lanes stays out, even if all hub nodes are as late.
