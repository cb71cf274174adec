# The final check

On commit 5eb5ff8, after the last change to the code. Each command ran once, all three side by side on
26 cores of a busy machine. **Every promise that was checked was kept.**
[check/PROMISES.md](../check/PROMISES.md) says how each is checked, and which are not.

| command | took | verdict |
|---|---|---|
| `check/run --nodes 12 --seed 4 --only faults` | 7 min | 25 of 25 promises kept; all 30 forged histories caught |
| `check/run --nodes 12 --seed 4 --only contract` | 9 min | Clauses 30 to 52 kept, in 2,156 comparisons |
| `./tidemark simulate --seeds 100001..110000` | 2 min | No violation in 10,000 seeds; trace `d849be795788b7ef` |

The first two are the halves of `check/run --nodes 12 --seed 4`. A simulated seed had on average 13.3
faults, 707 saved copies and 1,111 checked answers.

## Real processes, 26 faults

653,953 copies were sent; 549,325 got a `saved` receipt, and 5,631 more were saved without one. Under
the 21 faults that must be tolerated, the slowest window was final 0.98 s after its end (a full disk);
with no fault, 0.59 s. That is at 2,000 events a second, with no delay between regions.

| | kept | evidence |
|---|---|---|
| 1 | A saved event is never lost, and its stamp never changes | 549,325 |
| 2 | A refused copy is not saved, and nothing is invented | 44,830 |
| 3 | Every final is what the saved events give: one window each, once | 145,364 |
| 4 | Finals never change, and all nodes agree on them | 253,204 |
| 5 | An event with `sent` or its own stamp counts once, however it is resent | 608,370 |
| 6 | Receipts come in order, under 200 or 207, and name the midpoint's window | 592,187 |
| 7 | A stamp holds the true time of arrival, and is never too wide | 549,325 |
| 8 | Bad events are refused with their code, and good ones beside them are not | 591,220 |
| 9 | Results are provisional until final, never final early, and sane meanwhile | 184,823 |
| 10 | Every pair can be listed, in order and in pages, from any mix of nodes | 1,001 |
| 11 | Equal digests mean equal lists of pairs | 16,776 |
| 12 | A window is never silently partial, and the whole past can be read | 1,067 |
| 13 | A lookup gives the copy that counts, and its own pairs | 6,656 |
| 14 | A subscriber misses and repeats no final, wherever it resumes | 162,841 |
| 15 | `replicas` nodes compute each key, and the others say 421 | 4,308 |
| 16 | Nothing is saved behind a frontier that any node has announced | 549,067 |
| 17 | A hold keeps a working node's frontier back | 178 |
| 18 | Without a node or a region, or with their clocks wrong, saving and finals go on | 22 |
| 19 | A node that is cut off saves nothing | 2 |
| 20 | Without a lane's quorum finals wait, provisional results go on, and status says why | 13 |
| 21 | A node with a wrong or wide clock refuses events | 392 |
| 22 | No node dies by itself, and each is ready again after every fault | 52 |
| 23 | A call that fails is an RFC 9457 problem, and never a 500 | 12,590 |
| 24 | The audit finds nothing, and its replay gives the same results | 16,567 |
| 25 | A node with a full disk says so | 1 |

## The runs before it

| commit | command | verdict |
|---|---|---|
| 88e474f | `check/run --nodes 12` | All kept; 590,142 saved |
| 88e474f | `simulate --seeds 20001..24000` | No violation |
| | `simulate --seeds 1..7200`, while its checks were being tightened | Seeds 1377 and 5042 failed by [a check that was too strict](simulation.md#wrong-guesses) |
| 2bb9dbc | `check/run --nodes 12 --seed 3 --only faults --wan --set replicas=5` | All kept; 577,199 saved; slowest window 1.44 s |
| 2bb9dbc | `simulate --seeds 200001..230000` | No violation |

None of these found a bug in the system. Nor can they speak for high rates, real power cuts or separate
machines; for those, see [real-machines.md](../docs/real-machines.md).
