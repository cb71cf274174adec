# Steering intake by a window

A home hears how long its events wait ([steering by age](steering-by-age.md)), and must turn that into a limit. This was to replace the controller of [steering by the wait](steering-by-the-wait.md).

**It is not in use.** It ends the swings behind narrow links, but [refuses more beside a slow owner, and recovers slowly from a deep cut](#why-it-was-taken-out). The code is in the commit "Keep a lane's unworked events to a window", which was reverted. The changes to `bench` and the client stayed.

## The problem

At three times its capacity, a cluster of 18 seemed to save a quarter to a third of that capacity, and we suspected the new signal. Behind narrow links, the onset took 2.7 s, and later windows swung between 0.4 and 1.8 s.

**The first was not the steering.** `bench` kept an object for each event of a batch that the client had split, and the generator stalled in its collector. With one byte an event, a trace showed the same nodes taking in about the capacity.
A trace of each home's wait and limit then showed two real faults:

- **The limit swung,** since it was a share of what had lately been *taken*, and so knew nothing of what was still on its way. That gets worse when the news itself queues.
- **A flood opened the lane again.** Some seconds in, only the fullest partitions lagged. The overload then no longer counted as general, so the lane's limit rose, while the partitions' own limits waited for half a second. Waits reached 1.2 s.

## The design

A wait of *w* says that the events which were taken *w* and a round trip ago have been worked through. The home remembers how much it had taken by when (`IntakeHistory`).
So it has what TCP gets from acknowledgements, with no further message: how fast its events drain, and how many are unworked. The limit keeps those to what drains in a round trip and 200 ms.
That replaces the first guess, the starting debt, the least share and the probe of the old controller.

A lane that refuses stays limited for 10 s after nearly all partitions have lagged. After that, a partition's own limit takes over at once.

## Steps in the simulator

Twelve nodes of `Burst`, seed 1. *Flood* is 3.9 million a second, *links* 900,000 behind narrow links, and *busy* one key at 2.6 million beside 300,000. Rates are in thousands a second, and times are the slowest totals in ms.
Each row includes those above it, unless it was not kept.

| Step | Flood: saved | Slowest | Links: onset | Later | Busy: saved | Others refused |
|---|---|---|---|---|---|---|
| Before | 1,546 | 968 | 2,682 | 1,714 | 1,126 | 14 |
| A window. The drain is a mean of 1 s, and the window is corrected in 300 ms | 1,552 | 1,009 | 2,684 | 905 | 1,135 | 0 |
| A mean of 2 s, news 400 ms old, and a surge is limited from 150 ms | 1,448 | 915 | 2,509 | 729 | 932 | 0 |
| A surge in large batches is seen over a second; the mean is quicker in calm | 1,559 | 916 | 805 | 1,121 | 1,061 | 6 |
| Not kept: the drain can't rise while the wait is long | 1,225 | 909 | 861 | 1,422 | 886 | 0 |
| A lane stays limited while some partitions lag; a mean of 1.6 s, and 400 ms | 1,386 | 917 | 805 | 1,015 | 1,096 | 0 |
| Not kept: every lane counts up to 180 ms of the latest lane's wait | 1,102 | 617 | 805 | 2,000 | 943 | 0 |
| The drain is at least 0.6 of the intake, and the window has two batches to spare | 1,360 | 935 | 806 | 527 | 1,091 | 0 |
| The window is corrected in 800 ms | 1,365 | 935 | 805 | 739 | 1,053 | 0 |
| Not kept: in 900 ms, and the limit doubles after a second without a wait | 1,380 | 935 | 805 | 671 | | |

The capacity is 1,300. So keeping the lane limited costs a tenth of the intake here, since the fullest partition sets the pace.

**A wrong guess:** that the narrow links' onset was late because reports wait in the same links. They do, by about 400 ms. But the larger part was that the rise never counted as a surge: the simulator's batches are few, and the test for chance looked at only 200 ms.

**Lanes drift apart,** since one near the owners hears a shorter wait. Two of twelve fell to nothing, and needed over 5 s to recover. The spare batches act like TCP's additive increase. Sharing the latest lane's wait was fairer, but lost a fifth of the intake.

**The correction is 900 ms in the end.** At 400 ms a flood swung with a period of 3 to 5 s, and with one owner three times slower the others took 619 thousand of 780 a second, against 689 before. At 900 they took 630, or 681 after the first 5 s.
`OverloadTest` lets such an owner fall 18 s behind. That did not happen at 400 ms. In the one run at 800 ms its partition was closed first, which we did not trace.
**The price** is in those first 5 s: a rise that meets a brief wait is cut deeper than before, to 375 thousand against 630.
The quick doubling raised that only to 420. And behind narrow links, four seeds of ten then had a window of 1.1 to 1.5 s. Without it the slowest of all ten took 904 ms.

## The client

Splitting a batch took a fifth of the client's one thread, and each part kept its growing buffer beside its bytes. Now the sender's thread splits, and a part keeps only its bytes and positions.
A refusal that repeats the one before it is not decoded again. Before this, the generator used 5.5 of its 6 cores with one busy merchant, and the others' receipts waited for it: 465 and 676 ms at p99, and 5,358 behind gateways.

### A second reading

It found no fault in the split. Parts are made before the loop has the batch, and start only once. `SplitBatchTest` now splits 500 random batches, and checks that each event is in one part, unchanged, and gets its own receipt through the codec.
The race between a sender's split and a new line was only read. While it splits, a sender holds a buffer of the whole batch's size for each line that the batch touches.

## Real processes

Eighteen nodes with `--wan` on 32 cores, with the generator on 6 or 8 of them. Each row is one run. The capacities are nominal: 3 million a second, and 2 million for one merchant. Every report that came had no wrong answer.
*Early* is the window with a correction of 400 ms, before the lane stayed limited and before the client's changes. In the *stolen* runs, other tenants took 1.4 to 1.5 cores on average, and the cold nodes refused even before the flood.

| Case | Build | Result |
|---|---|---|
| Flood | The old controller | By the homes' trace, 2.6 to 3.7 million a second after the first 2 s. Our limit of 92 s cut its report off |
| | Early | 3.64 million, 121%. The slowest window took 3,066 ms, as the lane opened again and the generator stalled |
| | Last, stolen | 1.94 million, 65%, and still rising. The slowest window took 1,164 ms. The backlog lasted until the run's end |
| Flood through 36 gateways | Last, stolen | 1.3 to 2.5 million were answered. The slowest window took 842 ms |
| Merchant | The old controller | The others got no refusal. Their receipts took 465 ms at p99, and other partitions' totals 973 |
| | Early | None; 676; 434 |
| | Last | None; 244 against 111 in the control; 268 against 221 |
| Merchant through 36 gateways | Early | None; 5,358; 310 |
| | Last | 5,172 refusals; 618; 414 against 207. **Intake then fell to 99 thousand a second on idle nodes, and took 10 s to reach 420** |

On five crowded cores, with the last build, `recovery.py narrow` and `flood` had no window over 430 ms, but neither was refused anything as overloaded.
`late-work resends:3:600` saved 737 thousand of 1.2 million copies a second within 660 ms, and 530 thousand of 2.24 million within 1,032 ms. Calm came after 19 and 37 s.

## Why it was taken out

A second reading ran the story of the slow owner on later code. The window refused 147 thousand a second against 112, and 380 to 500 thousand in the first four seconds.
So that owner never fell far behind, and `OverloadTest` no longer reached the case that it guards. The last run through gateways shows the other fault: after a deep cut, the limit grows by only a sixth each second.

**Next.** Remember the best drain of the last minute, and return quickly to that, but not beyond it. Bound the first cut, as the old controller does.

## Keeping a flooded lane limited, alone

That part needs no window, so it was tried on the old controller: "Keep a flooded lane limited while some partitions lag". `OverloadTest` passed unchanged. **It showed no gain, and was reverted.**

These are runs of `bench/overload.py flood --capacity 3000000 --rise 22 --length 16 --after 3 --generator-cores 8` on 32 cores, in their order, three on each of two machines. No answer was wrong.

| Build | Saved, of the nominal capacity | Slowest totals; pairs, ms | Pairs over 1 s, of 22 | Receipts at p99, s | Refused; shed, millions | Pairs missed | Taken by other tenants, CPU s |
|---|---|---|---|---|---|---|---|
| Without | 101% | 906; 1,099 | 2 | 23 | 28; 36 | 55% | 33 |
| With | 114% | 1,212; 1,224 | 3 | 22 | 33; 29 | 55% | 3 |
| Without | 121% | 1,195; 1,577 | 6 | 26 | 28; 31 | 51% | 1 |
| With | 93% | 1,359; 1,471 | 5 | 23 | 29; 37 | 57% | 30 |
| Without | 83% | 1,040; 1,380 | 6 | 26 | 25; 49 | 61% | 189 |
| With | 114% | 992; 1,107 | 2 | 23 | 32; 36 | 58% | 3 |

What is saved follows what other tenants took, and not the build. Quiet nodes saved over 4 million a second at first, so the true capacity is above the nominal one, and these shares flatter.

**What stands in the way.** In all six runs, intake fell to about 2 million a second some 10 to 15 s into the flood, and stayed there for 10 to 20 s, while the nodes used 10 to 15 of their 24 cores.
In that time up to two thirds of the refusals were not the steering's, but came from lanes whose disks or links were behind. The one disk that all 18 nodes share is our guess, and we did not measure it.
