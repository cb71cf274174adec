# Machines that are merely short of cores

## The problem

[On 400 machines](fleet-with-hubs.md) the median window took 339 ms, where distance explains 150. We first blamed pauses of 20 to 80 ms on machines with stolen time. The machines' own records say something else.

- **Long pauses were rare.** On the worst machine, the worst of a sleeping thread's 25 wake-ups in half a second was 15 ms late at the median, and 35 at p90. So a timer hardly sees the trouble.
- **The machines were saturated.** Around a window's end, six at the median had over 85% of their time busy or stolen. Work queues on those, also in the tunnel beneath the process.
  The one that we sampled, virginia-50, synced a window's last entry 49 ms after its end, and its neighbours after 3 to 10. Those machines also had most of the retransmissions.
- **Steal was only half of it.** london-12 and london-40 were always full with 11 to 19% stolen, and their collections took twice the usual time.
- **The set changes.** In 138 s, 29 machines were saturated in five windows or more. Steal came and went within 15 to 60 s.
- **Our cure did harm.** Seven verdicts of [impairment](impaired-nodes.md) all ended within 9 to 27 s, since a machine without work looks well. Meanwhile the next node of the region had all of the impaired one's roles,
  and singapore-27, london-13, us-west-29, singapore-62 and singapore-4 were 92 to 100% full in their turn.
  Those moves, there and back, would also account for the run's 88 changes of holders and most of its 25 takeovers.

That these machines set each window's time is an inference. Only a tenth of the nodes' stages were sampled. There was no window without such a machine to compare with, and a window's time correlates only weakly with the fullest machine's load (0.29).

The simulator's fault `SLUGGISH` halves the speed of one machine in each region, and stops its process and network card for half of the time, mostly for under 10 ms. All others get the measured collections (`Hiccups`).
On 96 nodes with `--load 5000`, totals went from 165 and 156 ms to 346 and 258 on two seeds, with needless takeovers and refusals as on the real machines, and no verdict. `COLLECTIONS` alone cost 1 ms at the median.

## The options

Only the last was built, so the others have no figures.

| Option | Verdict |
|---|---|
| Lower the timer's threshold | The queue is partly beneath the process, and a thread that sleeps is woken promptly even on a full machine |
| Read the steal time | It misses slow processors and full tunnels, and an idle machine bears much steal without harm |
| Time gossip's or the clocks' round trips | Few samples, and each mixes two nodes' delays |
| Take each row from two relays | It doubles the messages that fill the machines, and mends only one of a node's five roles |
| Feed from the next holder | That is in another region, and up to a round trip later |
| **Time the feeds' arrivals, and let the verdict that exists move all roles** | Each feed message already has its sender's monotonic time, and each stream knows its quickest. That gives hundreds of samples a second from many senders, for no further message |

A node's *usual wait* is the upper quartile of those delays plus that of its journal's writes, in the median of the last five seconds. It is sluggish from 10 ms on, if two thirds of its region wait 2.5 times less.

| Danger | Guard |
|---|---|
| Shared load, or a region's bad link | The yardstick is the own region. Only one node in eight is out, the worst first, so smaller regions are as before |
| It looks well without work | It stays out for 64 s, doubling up to 10 min. That now also holds for a starved node in such a region |
| The stand-in is filled in turn | The lanes go to different nodes, and the relay to a node that has none. A node is excused for 20 s after it has copied a snapshot |
| A hot key is chased round the hub | Gossip carries each node's load. An owner with three times the median is `busy`, and gives up all but its partitions. The old rule needed two owners' verdicts, so the first always got a stand-in |
| One producer floods a lane | A node that writes three times its region's median is not sluggish |
| Some node is always out, so operators never see all whole | Nobody is spared for 10 min after a SIGTERM or a change of placement. Calling such a node whole would have weakened that word |

## Figures

Real processes on 32 cores: `everyday.json` with `--nodes 48 --per-process 4 --rate 240000 --wan`. Four nodes had processes of their own, one in each hub and one in Tokyo. From about the 20th second, each was stopped for 22 ms
and ran for 10 ms in turn, on average. The figures are of seconds 45 to 62, in three runs each, alternately. The host was busy during the first run before. Every answer was right.

| | Totals, p50 | Totals, slowest | Pairs, p50 | Receipts, p99 | Messages for each node and second |
|---|---|---|---|---|---|
| Before, 68f3d129 | 305, 254, 257 | 412, 297, 332 | 385, 295, 305 | 189, 154, 156 | 1,201, 1,285, 1,291 |
| After, 78a20705 | **198, 197, 192** | **225, 220, 209** | 243, 247, 235 | 103, 103, 99 | 1,280, 1,282, 1,292 |

Just those four stepped aside, each after about 6 s. [In health](placement.md) that seed has taken 199 and 214 ms, so nothing is left to gain there once the moves are over.

Simulated, with `--calm --clocks everyday --nodes 48 --load 5000 --set horizon=5s --fault SLUGGISH --for 26 --seeds 1..3`, and a new process excused for 10 s instead of 30. These are the median and the slowest totals of the last twelve windows.

| | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| No fault | 168 | 165 | 164 |
| Roles spread, but no verdict | 271, 302 | 233, 268 | 216, 284 |
| The verdict, with all roles on the next node | 171, 193 | 181, 227 | 188, 220 |
| Both | 174, 183 | 170, 207 | 182, 223 |

So the verdict gains 28 to 100 ms, and spreading -3 to 11. Simulated hubs have more room than the real ones had, so spreading rests mainly on the five full neighbours above.
On 96 nodes the last seven of 24 windows took 187 and 159 ms at the median. The guards for hot keys, flooded lanes and catch-ups have tests (`SluggishNodesTest`), but no timings.

## What we got wrong

- **The first threshold was 12 ms.** Machines that lost half of their time showed only 14 or 15, and took 9 s to step aside. Many messages are replies to what the node has just sent, so they come while it runs. That matters most on a small grid.
- **A wait that never varies fades away,** by 1 ms a second, since a stream's quickest time must creep up to allow for drifting clocks. Our first test stopped all nodes with one period, and found that. A real queue empties now and then.

## What is left

[A later change](calm-without-churn.md) made the verdict much rarer, and left the node its own lane.

- **This mends the median, and not the p99.** From the onset it takes 5 to 9 s to the verdict, 3 s to move the lanes, and 3 s for a snapshot. Those windows are as late as before, up to 760 ms in the simulator.
  If a machine turns sluggish every few seconds, as on our 400, many windows are among them. Then only room on the hubs' machines helps.
- A machine just under the threshold stays. That is probably why seed 3 keeps 18 ms.
- An owner's stand-in is still the next node, which may be a relay too.
- At the peak, a hub may lack its slowest eighth. That was not measured.
