# What the fixes since 0.2.0 cost, and how they were checked

Each [bug's file](bugs.md#one-file-for-each-later-bug) has its own cost. This page has the sum of them.

## Speed

Each commit was timed alternately against 8482ce9b, three times each, on one 32-core virtual machine (AMD EPYC) whose host had other users.
The load was `everyday.json` on six nodes, at 2 million events a second for 40 s, with seed 7701. Every answer was right.

| Each run, in order | 8482ce9b | 73a30270 |
|---|---|---|
| CPU seconds per million events | 4.95, 3.83, 3.89 | 3.12, 3.84, 3.86 |
| Receipts at p99, ms | 1,629, 45, 41 | 35, 44, 43 |
| Totals at p99, ms | 1,281, 158, 102 | 104, 94, 102 |
| Pairs at p99, ms | 1,374, 194, 170 | 195, 170, 193 |

| Each run, in order | 8482ce9b | 4ff9c37a |
|---|---|---|
| CPU seconds per million events | 3.95, 3.25, 3.41 | 3.38, 3.35, 3.46 |
| Receipts at p99, ms | 65, 35, 37 | 34, 35, 36 |
| Totals at p99, ms | 145, 85, 98 | 84, 103, 72 |
| Pairs at p99, ms | 237, 149, 153 | 155, 167, 148 |

The host was busy during the first run of each table. The others show no cost that three runs can tell from noise.
Views, subscribers to provisional results, the cold store and the Kafka sink were not timed.
