# What a hot key's owner spends

`peak.json` gives one key 2 million events a second. On 400 machines of two cores, its three owners were full at under half of that. The first two sections changed nothing in the code, and the later ones did.

## The heap's growth

Ids are remembered for a minute, in about 14 bytes each. So this owner's heap grows from 1 GB to over 4. G1 grows it in its Remark pause, and `AlwaysPreTouch` touches all the new memory there.
On machines that had just started, that took about 2.8 ms for each MB. One owner had ten pauses of 0.3 to 2.0 s in 83 s, and they began [the collapse](steering-by-the-wait.md).

A program that grows by 2.5 GB could not show this on our own machine, whose memory had been in use for hours:

| Flags | Longest pause, ms | All pauses, ms |
|---|---|---|
| As they are | 82 | 1,038 |
| No `AlwaysPreTouch` | 47 | 836 |
| `MinHeapFreeRatio=0`, for smaller steps | 64 | 1,399 |

Without touching, every node would pay in its ordinary pauses, [as it once did](one-jvm-policy.md). A whole heap from the start would cost every node 5 GB, and some ten seconds at its first start.
We could measure neither where it matters, so the default stands, and the manual says to give such nodes `-Xms`.
Not tried: touching only the first heap, from the program.

## The thread

`OwnerBenchmark keys=1 run=10 resends=0.01`, in ns for each event. The three variants ran at the same time, at 700,000 a second, and the ranges span the table's growth to 590 MB.

| | Taking events in | Pairs, in a worker | Archive, in a worker |
|---|---|---|---|
| As it is | 188 to 230 | 66 to 70 | 25 to 27 |
| Reading three cache lines ahead for an id, and not two | 198 to 235 | | |
| No hash for a key that equals the last one | 184 to 219 | | |
| As it is, at 2 million a second for 12 s | 171 to 235 | 64 to 82 | 26 to 31 |

So here 2 million a second take under half of the owner's thread. The second try gains 5% with a single key, but adds a branch that mixed keys would mispredict.
Probing ids is the only step above a tenth, with 16% of all samples.

On the fleet the owner's thread was a third of the process, and probing a third of that. Of the rest, pairs took 10%, the compiler 8%, and on one owner look-ups of single authorizations 5%.
The network's tunnel took half a core beside the process. So those machines were short of cores, and the thread was not the limit.

## The collector

In the calm part of the second run on 400 machines, a young pause in a hub took 9.7 ms at the median with under 80 MB of new objects, and 10.7 ms with over 400 MB. Yet G1 answered each pause over its goal with a smaller generation.
The longest usual pauses were those of cycles that only looked for unused code: 25 ms to start, and 33 to remark.

- The young generation is now at least 400 MB on such a machine. By their rates of allocation, that is about a third as many pauses. This is computed, and not measured.
- `SweeperThreshold=50` is meant to make those cycles rare. That is not measured either.
- The program touches most of the first heap itself, and `AlwaysPreTouch` is only for a heap whose start the user has set, or that can't grow.
  On a machine that had just started, the longest pause was then 323 ms, against 1 to 2 s on the fleet. **The cost is spread, and not gone:** each owner paused for 8 to 10 s of 100.

Not built: starting collections in the middle of a window, by filling the young generation on purpose. In the simulator, collections cost a final only 1 ms at the median.

## Pairs and ids

Variants ran at the same time on a busy machine. Figures are CPU ns for each event.

| Change | Before | After |
|---|---|---|
| Neighbours with one key and stamp enter the join once, with a weight, and its sweeps call no lambdas. One key, runs of 20 | 76 to 79 | 41 to 42 |
| The same with many keys | 71 to 74 | 87 to 90 |
| Only in pages whose first events are mostly alike. Many keys | 83, 91 | 82, 90 |
| An id's next bucket is fetched with its own. The table alone, at 1 GB | 100 to 115 | 86 to 106 |
| Not kept: large tables are 72% full and not 58%, which saves a fifth of their memory | 96 to 111 | 186 to 201 |
| Not kept: a spill fetches its ids' pages ahead | 143 to 196 | 102 to 170 |

Reading one to three neighbouring cache lines at random in 1.7 GB takes 20 to 25 ns here if the waits overlap. So the table of ids is still at four times its roofline, and is nearly half of a hot owner's thread.

## Six processes

One key, folders in memory, on 32 cores, one run each. Each cell has bac896f7, and then 74925a52. Every answer was right. These owners also take events in and hold lanes.

| | Saved, thousands a second | Totals, median and slowest, ms | Pairs, likewise | Owners' longest pause, ms |
|---|---|---|---|---|
| Two cores and 4.8 GB a node, 2 million a second for 65 s | 2,000; 1,641 | 46, 371; 330, 1,507 | 308, 641; 525, 2,004 | 78; 323 |
| `one-key.json --rate 5000000` | 4,297; 4,217 | 132, 435; 210, 1,141 | 426, 792; 523, 1,669 | 65; 37 |
| Two cores a node, offered 7 million for 6 s | 2,061; 2,016 | 218, 493; 406, 754 | 496, 930; 559, 1,241 | 67; 38 |

**These show no gain, and later finals.** The first row is no fair comparison: the newer code ran first, on memory that had never been touched, and its processors waited 403 s for the host against 164. In the second row both waited over 190 s.
The third was quiet. There the newer code took 5% less CPU, and kept a longer queue. That was [the throttle's higher guess of capacity](steering-by-the-wait.md#a-second-vote-after-all), which is lower now.
None of the three runs met [the fleet's collapse](bugs/hot-owners-fall-one-by-one.md), with either commit.

On our own machine, unpinned, the newer code held 2.5 million a second of one key for 12 s, with pairs in 139 ms at the median and 280 at most.

## On 30 machines

Two long runs with faults, of bac896f7 and of 74925a52, give the collectors' logs of the same twelve nodes. Their faults differ, and the second has [a bug](bugs/first-heap-is-touched-but-for-survivors.md) that added long pauses.

| | Pauses | Over 20 ms | Over 40 ms | Median young pause on seven nodes, ms |
|---|---|---|---|---|
| bac896f7 | 5,193 | 359 | 50 | 9.2 |
| With a young generation of 400 MB | 2,069 | 321 | 78 | 13.7 |

So a larger generation does make pauses longer, against our guess, but they took 40% less time in all. Here, at a steady 300,000 a second of one key on two cores, they took 24 ms in place of 11, and were under half as many.
In that one pair of runs the slowest totals took 65 ms against bac896f7's 63, the slowest pairs 123 against 191, and nothing was refused as overload. The flag stays.

While their heaps grew, hot owners paused for up to 350 ms. One that had replayed the lanes had up to 3.1 GB in use, and 1.4 afterwards, against 1.1 on an owner that never stopped.
G1 kept the larger heap, so its resident memory stayed level at 4.6 GB against 2.9. That is within its limit, and no node had a full collection.
