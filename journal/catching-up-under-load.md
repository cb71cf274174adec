# Catching up under load

This is history. A node now starts from [another owner's snapshot](snapshots.md), and `ReplayPace` is gone.

A node that takes on a partition, or comes back, replays about a minute of all lanes. In simulated time that is
free. With `--nodes 48 --per-process 4 --rate 500000 --wan` on one 32-core machine, it stalled finals for longer than the
failure that caused it. All figures here are the slowest window in ms, from **single runs** of that command. No run had a wrong,
lost or doubled answer.

| code | region cut for 8 s | region restarts (`maintenance.json`) | `attrition.json` |
|---|---|---|---|
| fa32d1c: replays at ten times real time | 7,124 | 1,987 and 7,677 | 22,500 |
| 3c4a22c: paced by bytes, larger first heap | 708, alone at 65 s; 738 with a 4 GB heap | 52,745 | 28,036 |
| 05105ea: no standing in while starting or stopping | 1,647, at the end of `failures.json` | 457 and 403 | 27,220 |
| "Let a replay of busy lanes save up no more than three seconds", on a busy host | 1,069, likewise | not run | 24,588 |

## What was wrong

1. **A replay costs the whole cluster.** A holder reads whole entries to find one partition's events. Eight stand-ins at ten
   times real time made the holders read eighty times what comes in. `ReplayPace` now allows a replay about 40 MB/s of reading,
   but at least 2.5 times real time, or 4 if only one other owner is left. While finals are late, it falls to a quarter.
   Recent entries of a lane, which were copied at full speed, now come at 4 MB/s.
2. **The heap grew inside collector pauses** of 300 to 1,100 ms, and lanes lost their leaders. The first heap was capped at 1 GB for
   a process; it is now 384 MB for each node. With four nodes to a process, that raised the calm resident size from 1,275 to 1,775 MB.
   This went in together with the pacing, so we do not know whether it is needed. A heap of 4 GB gained nothing more.
3. **Each node of a restarted region took all of the region's partitions.** It heard that its neighbours had shut down, and a node is never
   away in its own eyes. So eight nodes began up to 56 replays, and kept them until the true owners had caught up. Now a node stands in for
   nobody while it stops, or for twice `away_after` after it starts, and a stand-in that has not caught up ends when the owner is back.

Our wrong guess was that pacing alone would do. It cured the cut, and the restart was then worse than before. The third cause showed only in
one node's log. The simulation could not show it, since it charges nothing for work; `StandInOwnersTest` now counts the partitions.

## Still missed: twenty nodes that return at once

In the last run of `attrition.json`, finals kept up at every progress line that we looked at, with two regions and four more nodes dead. At 130 s
all twenty come back, as new JVMs. In every run the machine then had almost no idle time for about 45 s. Lanes lost leaders, events were refused or
shed, and the run failed for that reason. The cluster recovered by itself.

Part of this is the test: twenty cold JVMs share the cores of the nodes that survived. In a profile of a region's restart, compilers took a quarter
of the processor time. Part is ours: a returning node gets its lanes and its work as a relay back as soon as it answers, while it is still cold and behind.
We have not separated the two. Next:

- Run it on separate machines.
- Give work back one lane at a time, and only to a node whose loop is on time and whose replay has ended.
- Let replays of one column share a read of the lanes, or store entries so that one partition can be read alone.
- A node that is stuck and short of memory opens further feeds for provisional results. It should not while it is short of processor time.
