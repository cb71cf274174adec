# The final check

This is the check of the cluster whose members were fixed. [A later run](independent-check.md#the-latest-run) covers the present code.

On commit f8f8e20, after what was then the last change to the code. Each command ran once, all four side by side on
24 cores of a busy machine. **Every promise that was checked was kept.**
[check/PROMISES.md](../check/PROMISES.md) says how each is checked, and which are not.

| command | took | verdict |
|---|---|---|
| `check/run --nodes 12 --seed 21 --only faults` | 14 min | 28 of 28 promises kept; all 36 forged histories caught |
| `check/run --nodes 12 --seed 22 --only faults --wan` | 14 min | The same |
| `check/run --seed 21 --only contract` | 13 min | Clauses 30 to 54 kept, in 2,666 comparisons |
| `./tidemark simulate --seeds 300001..310000` | 4 min | No violation in 10,000 seeds; trace `16aae1024f34cea3` |

A simulated seed had on average 13.2 faults, 681 saved copies and 1,139 checked answers.

## Real processes, 30 faults, 100,000 events a second

| | seed 21 | seed 22, `--wan` |
|---|---|---|
| Copies judged one by one | 1,204,877 | 1,213,279 |
| Of those, saved with a receipt; without one | 1,000,034; 12,143 | 1,008,814; 14,819 |
| The flood's events, judged by their sums | 47,105,000 | 47,665,000 |
| Its batches that were resent; that stayed in doubt | 1,052; 0 | 1,130; 0 |
| Slowest window while one node or region failed | 0.77 s | 1.30 s |
| Slowest window with no fault | 1.23 s | **2.30 s** |

That last figure is over our bar of 2 s, which these runs report but don't enforce. Faults follow so closely
that "no fault" is little more than the first seconds, when the whole flood meets cold JVMs. We take that for
the cause, but did not keep the history. In two short runs with `--wan` afterwards (seeds 23 and 24), no
window was slower than the first: 0.88 and 1.06 s.

| | kept | evidence, seed 21 | seed 22 |
|---|---|---|---|
| 1 | A saved event is never lost, and its stamp never changes | 1,000,034 | 1,008,814 |
| 2 | A refused copy is not saved, and nothing is invented | 96,104 | 109,689 |
| 3 | Every final is what the saved events give: one window each, once | 256,074 | 228,647 |
| 4 | Finals never change, and all nodes agree on them | 442,272 | 389,533 |
| 5 | An event with `sent` or its own stamp counts once, however it is resent | 1,110,966 | 1,122,401 |
| 6 | Receipts come in order, under 200 or 207, and name the midpoint's window | 1,079,051 | 1,089,182 |
| 7 | A stamp holds the true time of arrival, and is never too wide | 1,000,034 | 1,008,814 |
| 8 | Bad events are refused with their code, and good ones beside them are not | 1,088,865 | 1,109,502 |
| 9 | Results are provisional until final, never final early, and sane meanwhile | 322,741 | 288,352 |
| 10 | Every pair can be listed, in order and in pages, from any mix of nodes | 1,666 | 1,318 |
| 11 | Equal digests mean equal lists of pairs | 30,811 | 31,221 |
| 12 | A window is never silently partial, and the whole past can be read | 1,798 | 1,403 |
| 13 | A lookup gives the copy that counts, and its own pairs | 10,343 | 8,436 |
| 14 | A subscriber misses and repeats no final, wherever it resumes | 295,261 | 295,157 |
| 15 | `replicas` nodes compute each key, and the others say 421 | 7,176 | 5,850 |
| 16 | Nothing is saved behind a frontier that any node has announced | 999,850 | 1,008,566 |
| 17 | A hold keeps a working node's frontier back | 190 | 162 |
| 18 | Without a node or a region, or with their clocks wrong, saving and finals go on | 24 | 24 |
| 19 | A node that is cut off saves nothing | 2 | 2 |
| 20 | Without a lane's quorum finals wait, provisional results go on, and status says why | 13 | 13 |
| 21 | A node with a wrong or wide clock refuses events | 273 | 564 |
| 22 | No node dies by itself, and each is ready again after every fault | 60 | 60 |
| 23 | A call that fails is an RFC 9457 problem, and never a 500 | 21,762 | 17,446 |
| 24 | The audit finds nothing, and its replay gives the same results | 30,466 | 30,908 |
| 25 | A node with a full disk says so | 1 | 1 |
| 27 | Under a flood, each saved event counts once, and all nodes and the replay agree | 140,279 | 132,324 |
| 28 | With links broken, their ends restart, save events and have finals | 15 | 15 |
| 29 | Once a region has been away for 30 s, the others may restart in turn, with any disk | 6 | 6 |

## The runs before it

| commit | command | verdict |
|---|---|---|
| 88e474f | `check/run --nodes 12` | All kept; 590,142 saved |
| 88e474f | `simulate --seeds 20001..24000` | No violation |
| | `simulate --seeds 1..7200`, while its checks were being tightened | Seeds 1377 and 5042 failed by [a check that was too strict](simulation.md#wrong-guesses) |
| 2bb9dbc | `check/run --nodes 12 --seed 3 --only faults --wan --set replicas=5` | All kept; 577,199 saved; slowest window 1.44 s |
| 2bb9dbc | `simulate --seeds 200001..230000` | No violation |
| 5eb5ff8 | `check/run --nodes 12 --seed 4`, still without a flood; `simulate --seeds 100001..110000` | All kept; 549,325 saved; no violation |
| 648dcbd | `check/run --nodes 12 --seed 12 --only faults --wan`, on 8 shared cores | All kept; 54 million in the flood; slowest window 1.77 s, and 2.24 s with no fault |

None of these found a bug in the system. Nor can they speak for millions of events a second, real power cuts
or separate machines; for those, see [real-machines.md](runs-on-separate-machines.md).
