# What a hot key's owner spends

`peak.json` gives one key 2 million events a second. On 400 machines of two cores, its three owners were full at under half of that. **Nothing below was kept in the code.**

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
