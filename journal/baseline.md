# The baseline

Commit 4d41e30, "Baseline: the main job from start to finish, with lanes on MicroRaft", is what later
versions are measured against. Times are in ms, and every answer was right in every run.

## Its figures

`./tidemark bench workloads/steady.json --seconds 25` on a 32-core machine, one run each:

| | totals p50 | totals p99 | acknowledgement p99 | CPU s per million |
|---|---|---|---|---|
| `--nodes 6 --rate 200000` | 204 | 208 | 14 | 17.7 |
| `--nodes 12 --rate 200000` | 207 | 222 | 25 | 38.7 |
| `--nodes 48 --per-process 4 --rate 1000000 --wan` | | 437 | 135 | 15.0 |

## Against 18d797d

`--nodes 6 --rate 2000000 --seconds 30`, timed alternately on a 32-core machine, three runs each, with
runs at other rates and of the peer between them. The median, and the range:

| | baseline | 18d797d |
|---|---|---|
| totals p99 | 243 (225–293) | 231 (219–235) |
| pairs p99 | 402 (399–512) | 420 (420–425) |
| acknowledgement p50 | 6 (6–8) | 16 (15–16) |
| acknowledgement p99 | 79 (71–136) | 30 (29–30) |
| CPU s per million | 3.67 (3.64–5.42) | 2.86 (2.66–2.90) |
| messages a node a second | 1,412 (1,290–1,420) | 497 (496–498) |
| peak resident, MB | 2,417 (2,387–3,594) | 1,857 (1,838–1,905) |

The baseline's worst times, CPU and memory are all from a fresh machine's first run.

CPU fell by 22%, and the acknowledgement's p99 by 62%. Time to final did not change by more than the
noise: 200 ms of it is the clocks. The price of [batching longer](where-the-cpu-goes.md) is a median
receipt 9 ms later, and pairs are about 20 ms later than in the baseline's two better runs.

Later runs at the other sizes were not alternated with the baseline. At 12 nodes CPU was 21.2 s per
million, and at 48 it was 12.3, with an acknowledgement p99 of 95 ([earlier-benchmarks.md](earlier-benchmarks.md)).
