# A flood and its excess

The aim: a flood of events or reads costs only what is too much. This file has the bars as measured on real processes, and what was tried on the limit of [steering by the wait](steering-by-the-wait.md).

## The bars, on real processes

18 nodes with `--wan` on one machine of 32 cores, and the generator on cores of its own. No answer was wrong, lost or doubled. *Before* lacks the changes of this file and [the reads' share](bugs/fresh-read-flood-delays-alerts.md).
*After* has them, and also [turns for peers' asks](#turns-for-asks-and-views-which-lost), which were then taken back. Two runs without those gave no report in 85 s, on a host that withheld a third of the cores.

**The rate that is held.** In one `bench/overload.py ramp`, 0.4.0 refused nothing up to 3.2 million a second. After about 20 GB of writes it fell to about 2 million, with half of the cores idle. A flood with its folders in memory saved 4.1 million and did not fall. So [the idle cores in earlier floods](steering-by-a-window.md#keeping-a-flooded-lane-limited-alone) probably waited for the one disk.

**A flood with a hub's node killed at its onset: missed.** The bar is 90% of the capacity saved, and no window over 1.5 s. Each row is one run of `flood --kill`. Rates are millions a second.

| Nodes' cores; folders | Build | Offered | Saved | In its last 4 s | Slowest window, ms | Generator's lateness, p99, ms |
|---|---|---|---|---|---|---|
| 24; disk | Before | 9 | 3.03 | 1.8 | **2,198** | 393 |
| 24; memory | After | 9 | 2.97 | 4.1 | **5,037** | 1,678 |
| 15; memory | Before | 6.6 | 2.06 | 2.1 | 1,415 | 54 |
| | After | 6.6 | 2.84 | 2.9 | **2,615** | 7 |
| | Before | 6.6 | 2.96 | 3.4 | 1,077 | 5 |
| | After | 6.6 | 3.59 | 3.6 | 771 | 4 |

The first two rows time the generator too. In the others the capacity was not measured apart, and the flood was only two to three times it. The nodes' cores were 97% busy from its fifth second on. We did not trace the window of 2.6 s.

**Ten times the reads: missed.** Beside 1.4 million events a second, `reads` offers fresh reads of three views. The bar is 95% of the events saved on time, and no window over 1 s. Times are ms, as median/p99.

| Folders | Build | Reads offered; answered, a second | Slowest window | Receipts | Refused as `overloaded`, millions | Alerts |
|---|---|---|---|---|---|---|
| Disk | Before | 300,000; 14,980 | 663 | 147/2,382 | 2.8 | 3,030/6,316 |
| | After | 300,000; 33,250 | **1,061** | 381/3,598 | 3.8 | 654/1,238 |
| Memory | Before | 350,000; 2,790 | 681 | 164/2,724 | 2.6 | 10,667/17,638 |
| | After | 350,000; **0** | 1,000 | 610/7,037 | 6.9 | 668/1,025 |

Nothing was shed, but receipts took seconds, and **after the change alerts are on time and events are later.** A view that was behind had refused reads cheaply. Also, each node takes all of the machine's cores for its own, so the reads' share hardly binds here.
What is left to try is that an owner begins fewer reads while its events wait. Today it is [the events that are refused](bugs/fresh-read-flood-refuses-events.md).

**An audit over the regions' round trips: met.** Two windows of 1.4 million events took 8.6 s through a proxy that adds them, and 5.1 s directly. That is one run, before these changes.

**Fewer controllers: missed.** One mode of the intake's limit is gone, and [look-ups have a new limit](bugs/look-ups-beyond-capacity-time-out.md).

## Turns for asks and views, which lost

"Let a peer's lanes and feeds overtake its asks and views' messages" gave those a line of their own on the node's loop. Under `bench/probes/neighbours.py views 100000` on twelve cores, the slowest totals of four runs took 137 to 147 ms, against 144 to 186.
That is little, and we could not rule it out as the reason why no read was answered above. So it was taken back.

## Narrow links

[The bug](bugs/narrow-links-delay-finals-in-a-flood.md) has the trace. The rigs are simulated, with twelve nodes of `Burst` and four to twelve seeds for each row.
*Links* is as in `OverloadTest`. *Flood* is 3.9 million events a second for 10 s, and *busy key* 2.6 million for 8 s. Rates are in thousands a second.

| | Links: slowest totals, ms | Flood: saved | Busy key: saved |
|---|---|---|---|
| Before | 1,001–1,279 | 1,519–1,559 | 984–1,006 |
| Twice the first debt | 914–1,247 | | |
| No quicker learning in calm | 975–1,030 | | 963–988 |
| Both | 858–916 | 1,459–1,509 | 952–970 |
| No quicker learning, and the wait's trend counts twice | 911–973 | 1,486–1,495 | 983–1,003 |
| **No quicker learning, and three times the debt, up to 0.5 s of the limit in place of 1** | 859–917 | 1,484–1,522 | 966–1,006 |

Counting the trend twice made a flood's windows take 250 and up to 780 ms in turn, and the swing grew. We first blamed the lane's probe for the second peak, but it was gone without any change to that.

**The cost.** A flood saves 2 to 3% less in its first 10 s. When two owners pause for 500 ms at 70% of the capacity, 118 to 194 thousand events are refused, against 92 to 160.

## A wait that stands

A wait of 450 ms on all partitions had taken up to 5 s to cause refusals, since [a hiccup is given time](refusing-only-the-excess.md) whether or not it is being made up. The last column is that pause, over eight seeds, before the changes above.

| | Refuses within 2 s | Refused in the pause, mean, thousands |
|---|---|---|
| Before | No | 122 |
| The allowance runs out in 2 s, of those in which the wait does not fall | No | |
| It runs out four times as fast while the wait is at its highest | Not run | 194 |
| A limit begins once the wait has not fallen for 1 s | Not run | 170 |
| **For 1.5 s, and then without any credit** | Yes | 128 |

`IntakeSteeringTest` has its 2 s again.
