# Steering intake by the age of unworked events

Back-pressure must see every queue between a lane's home and its owners, and slow only what causes one. This replaces the signal of [steering by the wait](steering-by-the-wait.md), and keeps its controller.

**In the simulator, a flood of three times the capacity has no window over 1 s, on 12 nodes or 48. A busy key alone is refused. Far links that are too narrow now cost up to 2.8 s in place of over 10, which still misses the bar of 1 s.**
On real processes the bars were not shown, and [on an idle machine a flood misses them, and looks worse than before](#on-an-idle-machine).

## The problem

- On 18 machines at 10 million events a second, finals fell 43 s behind, and intake did not slow. The queue was in the links from homes to far followers, which commits don't need.
  The old signal began at the relay. A follower that is behind sends all that it has, and so looked current.
- Each late stream was asked for again from a stand-in, over links that were full already.
- A home heard only the longest wait of any partition, so [one busy key got all keys refused](bugs/one-busy-key-throttles-all.md).

## The signal

| Option | Why not, or why |
|---|---|
| The lag of finals | It grows under a hold |
| Owners report entry numbers, and the home ages them on its clock | Its usual value needs reports on every stream in calm, and changes whenever a stand-in changes the path. A report that stops would age too, so a cut link would refuse events. Not built |
| Relays compare an entry's time of writing with their own clock | A home's clock that steps or widens would look like a queue. Not built |
| **Each hop measures its own wait, and the sum goes back** | Each stream learns its own usual delay, from monotonic clocks. Silence is no wait. In calm only the home's note of its commits is sent, ten times a second to each holder |

The hops are: home to holder (`CommitTimes`), holder to relay and relay to owner (`TransitWait`, and the age of the relay's batch), and the partition's queue (`OverloadDetector`).
The home counts the owners itself, so `OverloadVotes`, `Surge` and the relays' wait are gone. A node's own inbound queue no longer limits its intake.

**A wrong first design: the second-best owner for each lane.** Behind narrow links, each lane was late at one owner only, but each at another. So all finals were late, and no home saw two slow owners.
Now an owner also reports its latest lane. That ranks the owners, and a lane is charged with its own lateness at those that count.

## Steps in the simulator

Twelve nodes of `Burst`, seed 1. *Flood* is 3.9 million events a second on all partitions. *Links* is 900,000 a second, where a far connection has 200 KB on its way.
*Busy key* is 2.6 million on one key, beside 300,000 on others, whose refusals in 12 s are given. Rates and refusals are in thousands. Each row includes those above it.

| Step | Flood: saved | Slowest totals, ms | Links: slowest totals, ms | Stand-ins asked | Busy key: others refused |
|---|---|---|---|---|---|
| The old signal | 1,200 | 701 | over 10,000 | 831 | 1,906 |
| Waits by hop, second-best for each lane, limits by partition | 1,586 | 1,061 | over 9,000 | 642 | 850 |
| Owners ranked by their latest lane; a growing wait counts as what it is by now; no stand-in for a busy stream under overload | 1,575 | 1,064 | 2,000 or more | 18 | 874 |
| Not kept: twice that foresight | 1,566 | 1,036 | 1,712 | 22 | 840 |
| Without a surge, a wait must last 0.5 s | 1,573 | 1,014 | 1,828 | 18 | 914 |
| Up to 100 ms of a link's wait count twice | 1,572 | 877 | 2,000 or more | 18 | 368 |
| A lane whose commits are behind refuses its hot partition first | | | 1,828 | 18 | 130 |
| Heat is judged over 2 s, and a hot partition takes the blame for twice its lag | 1,582 | 875 | 1,587 | 23 | 8 |
| Light keys get 2 s of grace | | | 1,578 | 25 | 2 |
| A deep queue that still grows lowers the usual rate at once | 1,581 | 965 | 1,554 | 28 | |
| **A general overload limits only the lane** | 1,477 | 947 | 1,467 | 30 | 0 |

The third row has three changes, which were not measured apart. With the flood on one partition, 1,395 are saved within 925 ms, against 1,215 within 718. The onset is slower than with `Surge`, and the steady flood quicker.
Forty-eight nodes with one full partition took 851 ms at the eighth row, where the old journal has 1,267 to 2,149.

**A wrong guess:** that limits by partition could serve in a general overload too. The simulator liked them, and saved 7% more. But partitions lag in turn, so nearly every batch was refused in part, and split in the client.
Real processes then saved 161,000 a second, and the generator took 1.27 cores. With whole batches refused again, they saved 313,000, and it took 0.77.

## Whom to refuse

1. A partition is *hot* if it lags and has three times the others' mean. It is limited first. Its events also queue in what the others share, so they are excused twice its lag, unless they have risen too.
2. If over three quarters of the partitions have lately lagged, the lane is limited, and whole batches are refused unread.
3. Otherwise each partition that lags is limited. Keys with a sixth of its events get what the others leave.

A limit begins at once in a surge, and otherwise when the lag has been 400 ms for half a second without falling. In calm, one event in about 1 KB is hashed to learn these rates. A hard limit on a lane's memory still refuses all keys.

The client splits a batch by the refusals that it has seen. Busy events have their own window for each node, and half of the client's room.
Beyond that, something must give. `send` blocks, because files and Kafka need back-pressure and not refusals. `trySend` can't block, and refuses the busy events.

## Relays' backlogs

They had 32 MB on a node, which is half a second at 10 million events a second. An owner that fell out of that got a merge of its own, and the holders read everything again.
Now they also keep the last 2 s, and what an owner has not read, within 6% of the budget. To keep all 15 s would make the collector copy them in calm. This was not measured under load.

## Real processes

Six nodes ran in one process with `--wan`, and shared three cores with the generator. The machine's load average was 100 to 220, and other work took a varying part of those cores.
Each figure is one run, and no answer was wrong. **They show no gain over 0.3.0, and meet no bar.** The cores were full, so a busy key took the others' processor time too.

| Run | Build | Result |
|---|---|---|
| `overload.py flood`, 750,000 a second | 0.3.0 | 358,000 saved; slowest window 2,294 ms |
| | This | 313,000 saved; 2,276 ms |
| `overload.py merchant`, 480,000 a second beside 60,000 | This | The merchant got 4.5 million refusals, and the others 5,083. Their receipts took 120 ms at the median and 1,826 at p99, against 87 and 155 |
| The same load twice more, where the cores could not bear even the 60,000 | This | The whole lane was limited, and the others got about 190,000 refusals |
| 60,000 a second, just after the start | 0.3.0 | 4,620 refusals; totals 701 ms at p99 |
| | This | 150,464 refusals; 1,065 ms |

The last pair showed that a sum of waits, taken at the latest lane, is over 200 ms on a starved machine much sooner than the old signal was. So without a surge, a limit now begins only at 400 ms.
And a lane that is limited now lets the other keys pass if its hot partition can yield enough. Both changes came after the steps above.

## On an idle machine

It had 32 cores, which the nodes shared with the generator, and `--wan`. Each figure is a single run. Stolen time was 1.2% in the old flood, and at most 0.2% otherwise.
*Before* is 31231f04. *After* has this change, the new catch-up, bulk connections and cheaper late work, which were not measured apart. It has none of the later fixes, except where a row says so.

**Calm waits are no worse, and CPU is 3 to 5% higher in all three pairs.** Every answer in this table was right. Times are in ms, median and p99.

| Nodes, and events a second | Build | Refused as overloaded | Receipts | Totals | CPU, s per million |
|---|---|---|---|---|---|
| 18, 500,000 | Before | 0 | 89, 107 | 211, 221 | 14.8 |
| | After | 0 | 89, 108 | 211, 226 | 15.3 |
| 18, 2 million, reached in 5 s | Before | 3,956,952 | 111, 1,027 | 261, 738 | 6.21 |
| | After | 2,462,650 | 100, 750 | 231, 681 | 6.48 |
| 48, 240,000 | Before | 0 | 89, 109 | 194, 210 | 39.0 |
| | After, once busy keys' lines end | 0 | 89, 110 | 195, 213 | 40.7 |

**Under overload, none of the four new runs gave a report within the time that we allowed. So their answers were not checked.** The old build finished both cases, with right answers.
The new figures are from bench's lines of progress, which count the generator's answers over 5 s. The old ones are the nodes' counters and the report, so the two compare only roughly.

| Case | Build | Result |
|---|---|---|
| `flood --capacity 3000000` | Before | Done in 144 s. It saved 2.53 million a second (84%), a window took 2,975 ms, and the backlog lasted to 94 s. All three bars missed |
| | After | Stopped at 170 s, in the check. At 90 s the generator had finals only up to 76 s |
| | After, once busy keys' lines end | Stopped at 180 s, in the check. From 30 to 50 s it answered 4.97, 0.74, 1.30 and 1.04 million a second. **From 75 to 90 s it answered almost nothing, and the generator's finals stood at 78 s.** One window's totals took 1,319 ms, and 3.1 million a second were still answered at 100 s. All three bars missed, as the generator saw it |
| `merchant --capacity 2000000` | Before | Done in 178 s with its control. The others got 2.8 million refusals, and their receipts took 22,200 ms at p99. Both bars missed |
| | After | Stopped at 210 s with its control |
| | After, once busy keys' lines end | Stopped at 135 s without a control, in the check. It answered 2.1 to 2.9 million a second, sampled totals took 269 to 594 ms, and the backlog had nearly gone at 70 s. The bars were not shown |

We don't know whether the nodes stalled or the generator did. Bench records a split batch event by event, which could fill its heap and slow its check. That is a guess, and the first thing to test.

## What is left

- Behind narrow links, the limit swings with a period of about 7 s, probably since the reports wait in the same links. Once far links could be widened, [the onset took 2.4 s, and now takes 2.8](bugs/narrow-links-delay-finals-in-a-flood.md).
- Where a busy key fills a link or a node's loop, other partitions' windows wait too: about 500 ms against 150 in the simulator.
- One slow owner is now reported to every home, and not only to the other owners. What those messages cost on 400 nodes was not measured.
- The excuses of a stall remain: for as long again, lateness upstream is not reported. We did not try without them.
- [A catch-up that fills links](bugs/catch-up-refuses-events.md) still makes lanes refuse events, when their own commits fall behind.

## A second reading

Five faults were found in the client, none of which miscounted an event. Each has a test in `BusyKeysTest` or `BusyLinesTest` that failed before its fix.

- A line ended only when it was empty. So one refusal made a client split that key's batches for as long as the key kept sending.
- A line waited for its node's receipts, even from a paused node. Its events ran out of time while other nodes were well.
- Held events that shared a batch with a busy key stayed at a node without the hold.
- A batch with two busy keys that ran out of time was refused in the name of one of them.
- `close` returned before the last batch had its receipts, as in 0.3.0.

Three real nodes were flooded on one key by this client, by it through a gateway, by 0.3.0's and by `send`, while one node was paused for 7 s.
The finals of 5.7 million events matched the receipts, but for the last batches, whose receipts came after `close`. That is how the fifth fault was found. The Kafka intake was only read: it retries any `overloaded`.

| Simulated | Result |
|---|---|
| A hold, at 500,000 a second | Nothing is refused |
| A flooded owner is killed and removed | Refusals end within 6 s of the flood's end |
| All six nodes keep pausing for up to 300 ms, three seeds | Nothing is throttled, with this change or without |
| One owner of twelve resumes after 6 s, three seeds | The others throttle 78, 14 and 26 thousand events, against 0, 0 and 52 before. All refusals fall from about 810 to 600 thousand |
| One slow owner among 48 nodes | A node sends 19 messages of back-pressure a second, against 8. Credits were not counted, and 400 nodes were not run |

The run at 60,000 a second was repeated in alternation, on three cores of a machine with a load average of 45 to 180. Figures are in thousands, and no answer was wrong.

| Build | Saved a second | Refusals |
|---|---|---|
| This | 28, 66, 64, 38, 12 | 227, 209, 99, 121, 102 |
| 0.3.0 | 66, 66, 66, 58, 19 | 234, 243, 123, 338, 219 |
| This, later | 28, 44, 52 | 71, 277, 157 |
| The commit before this change | 40, 17, 27 | 238, 160, 207 |

It refused no more than 0.3.0, but saved much less in three pairs of five. The commit before it was no better, so steering is probably not the cause. The cores were too starved to show whether a healthy cluster gets false limits.
