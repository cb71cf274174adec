# Running every check before 0.4.0

**The question.** Most of `check/`, and the reproductions of fixed bugs, had not run since gateways, threads in a partition, socket threads, the ring of ids and views of single events were added. Do they still hold?

**The answer.** No saved event was lost, and no final was wrong, but for one stated limit. Two bugs were found and fixed in the engine: [a gateway's stamps](bugs/gateway-stamps-early-after-two-clock-faults.md), and [a query that halts an owner](bugs/raised-page-of-no-keys-halts-owner.md).
Seven seeds recovered too slowly, and those stay open. **Seven of the 30 parts of `check/run` failed,** and the goal of 10,000 seeds was missed.

Up to six clusters, the fuzzers and builds shared 9 to 13 cores, which were never idle. That was too many: the seven parts failed where nodes, or the check itself, were short of processor time. So this shows little about times.

## What ran

Only the last column is the frozen engine. `check/run` had seed 1. A star means `--flood 10000` in place of 100,000, which was chosen before the part ran, to fit the cores. Parts in bold failed.

| | b66c62042 | dd1c4c8dd | 9c09d5abb |
|---|---|---|---|
| The contract | Parts **0**, **1**, 2, **3** | | Clauses **33**, 47, 52, 107 and 108. Later, on quieter cores, 30 to 35 |
| Trials | `failures` 0, `files` 0, `gone` 0, `stalls` | `failures` 1 and 2, `members` 0 and 1, `no-spare` 0, `moves` 0, `harms`, `warming`, `stale`, `replay`, `keep`, `backup`, `growth` | `members` 2\*, `machines` 0\* and **1**\*, **`fleet`**\*, **`hubs`**\*, **`two-regions`**\*, `no-spare` 1\*, `files` 1\*, `moves` 1, `gone` 1 |
| Plain seeds | 600, from 77000001 | 900 more | 200, from 77500001 |
| `--gateways 5` | 1,500, from 77300001 | 338 of a run that was stopped | 150, from 77400001 |
| `--disasters` | 600, from 77100001 | 900 more | |
| `--cold` | 600, from 77200001 | | |
| `model/run` | 41 searches hold, and 71 without a rule break. The models have not changed since | | |
| Fuzzers | `peer-messages`, `view-messages` | | The other 25 targets. `live-queries` stopped at its finding, after about 3,500 of 10,000 inputs. In all, about 997,000 inputs |
| Reproductions, which are not in this repository | Most | The rest | |

That is 5,450 seeds in whole runs. The trials judged 14 million saved copies one by one.

## What failed in `check/run`

No check was changed.

| Run | What happened | Cause |
|---|---|---|
| Clauses 47, 107 and 108 | Their first send got `unavailable` or `unknown`, so nothing was judged | Not proven, since those runs logged nothing. Probably lanes changed leaders for want of a core, as they did in the next row. Twelve more starts did not show it. All three held at 9c09d5abb |
| Clause 33 | `held_back_by` did not name just the node with the hold | The journals show that the process stalled for over a second after its start, and that another holder led a second lane just then. That lane heeded the hold too, until it lapsed. A second run held, on quieter cores |
| `machines` 1 and `hubs`: 22 | The check could not set a clock's error to within 5 ms, and stopped the trial | It measures that over HTTP, with nodes that were slow to answer |
| The same: 14, 66, 73, 99 and the forgeries | The trials' ends never ran | One subscriber had no finals. The other three had the same ones, in the same order |
| `machines` 1: 7 and 72 | Stamps were 15 ms early | The check had made that clock lie, and stopped before it noted so. We read the first few of the 858 |
| `machines` 1: 5 and 93 | Eight ids counted twice | The owner caught up so slowly that the check sent its repeats 61.7 s after the first copies. Beyond two horizons, an id counts again |
| `machines` 1, `fleet` and `two-regions`: 63 | Work had not returned in time after a stop | Nodes logged again and again that they got too little processor time, and stepped aside |

## What failed in the simulator

| Seeds | Verdict |
|---|---|
| 77300716 | [A wrong stamp](bugs/gateway-stamps-early-after-two-clock-faults.md), now fixed |
| 77000144, 77100035 | [The check was wrong](bugs/checker-owes-a-view-that-a-lost-statement-ended.md) about a node that was given up |
| 77100317 | [The check was wrong](bugs/checker-refuses-final-beside-incomplete.md) about a subquery's margin |
| 77200268 | [The check was wrong](bugs/checker-misses-an-entry-in-the-cold-store.md) about a late receipt |
| 77200064, 77200184, 77200406, 77200564; 77200464 | Open: [a slow cold store](bugs/reading-finals-seed-92008.md), also [in a loss](bugs/slow-store-prolongs-a-loss.md) |
| 77301255, 77500030 | Open: [nodes stay out](bugs/nodes-stay-out-after-faults.md) |

A seed now costs about 5 CPU seconds, and one with `--cold` several times that. We had expected 1.7.

## The reproductions

Of the 52 for bugs that were fixed by 0.3.0, 51 hold, and one can't run any more. Those that use commands of 0.3.0 ran through a wrapper, which names the plan of `recover` and accepts its code. Kafka's got `kafka.bootstrap.servers`.

| Reproduction | As written | Then |
|---|---|---|
| `one-short-keep-empties-the-store` | Can't run, since a node with its own `keep` refuses to start | Promise 86 in `check/run` tests that refusal, and held. `RaisedKeepTest` has `aShortKeepInMostClusterFilesRemovesNothing` |
| `provisional-is-never-taken-back` | Failed: the paused node ended its stream with `behind`, and the script did not resume | It holds with a subscriber that resumes, and a pause of 4 s. Two runs before that got no hold at their start, and did not record why |
| `accepted-loss-skips-store-of-other-nodes` | Could not judge: the first `recover` had finished once the store was back, so the second had nothing to restore | It holds when it allows for that |

Of the ten for this release's bugs, nine hold. `rehearsal` needed `--identity`. **`reverted-machines` still shows final zeros,** which is the first of [the stated limits](../docs/reference/guarantees.md#what-remains-impossible). With `recover reverted` before the start, it holds.

## What did not run

`--timed`, `model/run --long`, `check/extremes.py`, the reproduction that needs npm's `eventsource`, and the ends of `machines` 1 and `hubs`. `files` 2 is not judged. It was stopped in its first fault, which needs a large chunk: after eight minutes with a flood of 10,000, and after four with the usual one. No seed with `--cold` or `--disasters` ran on the frozen engine.

## The starved trials again, with cores of their own

The four trials that had failed for want of cores ran once more, with the engine of 4b91a6bc9. Each had seven cores to itself, the same seed, and the full flood of 100,000 events a second.

`machines` 1, `fleet` and `two-regions` kept every promise that they judge. **`hubs` broke promise 62 once,** which had not failed before: [for a moment no node said that it led one lane](bugs/lane-without-a-leader-in-status.md). It kept all others.
The four judged 2.2 million saved copies one by one, beside 105 million of their floods.

That engine also passed 70 seeds with `--disasters`, from 77600001, and 30 with `--cold`, from 77700001. That makes 5,550 seeds in all. `files` 2 was started again, and was not waited for.
