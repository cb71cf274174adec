# A result for each event

**The problem.** Of 30 public fraud rules, 13 judge one payment. They could only be written as windows grouped by `id`, which gave a needless `none` after each hit, and no rule could compare a payment with those before it.
`replay --rows` was no use as training data, since a step's row includes that step's later payments.

[The reference](../docs/reference/each-event.md) has the meaning. This page says how it is computed, and why.

## Where an event's result belongs

| Option | Verdict |
|---|---|
| The step of its midpoint, as in a view of windows | Its frame may then have an event that is filed in the next step, so each step would wait for the widest stamp |
| **The step of its `latest`** | Nothing that begins later can be in its frame, so a step is judged as soon as it is whole. The stream is ordered by `latest` whatever the step is |

A view's `since` must go by the same time. With midpoints, as for windows, an event that straddles a switch of versions is too late for the old one and too early for the new. That is 6% of a second's payments at each change of a rule.
The plant `event-between-versions` puts that back.

## What is sent and stored

| Option | Verdict |
|---|---|
| A pipeline of its own | A second copy of feeds, stand-ins, copies, versions and old windows, where most bugs of views have been |
| Each event as a distinct value of a hidden aggregate | Nothing else would change, but every hop would hash and merge what can never merge |
| **An entry for each event, which begins with its partial** | The screen reads it as it is. Only `Combiner` must leave it alone, and `EventGrader` takes the place of `Grader` |

What is about the event alone is computed at its source, and travels as an operand (`Aggregate.Function.OWN`). So `Formula`, `Interval` and `AlertRule` serve unchanged, and a plain `WHERE` is the case with no aggregate.

## Frames at a busy key

At 100,000 events a second with stamps of 60 ms, each event has 12,000 doubtful neighbours. Stamps of different widths are in no one order, so no single window slides over them.

| Option | Verdict |
|---|---|
| Try each event against its neighbours | Over a billion steps a second at that rate |
| Prefix sums at six times | Exact and quick, but not for distinct values, minima or maxima. It would be a second copy of the arithmetic |
| Wider bounds that move one way | Point stamps would no longer give `low = value = high` |
| Keep the events near both ends in memory, and move six pointers | Memory grows with the key's rate |
| **Sum those events into cells between the subjects' times, and move `ViewTotals` over the cells** | Exact for every aggregate. No member is kept, so the batch of subjects alone sets the memory |

The subjects are visited along a Z-order curve through their two ends, which keeps the moves short however widths are mixed. Between batches only the last frame's totals stay, so the next batch reads the two ends and not the range.
Each measure is what has entered less what has left. That fails if an event can leave before it enters, so a range must be twice the widest stamp.

Distinct values that don't fit are taken a slice of their hashes at a time, and the slices' measures are added up. That reads the whole range for each slice and batch. It is slow, but bounded.

## What it costs

`bench/probes/ViewSteps.java` with `each-event.sql`: one partition of eight at 500,000 events a second, for 120 s, with ranges of a minute. Every stamp differs, from 2 to 200 ms wide, which is the worst for the cells.
The figures are a thread's CPU in µs for each authorization, on a crowded machine, one run each. The alerts' digests were the same in both.

| Rule | At first | With cheaper fractions and records |
|---|---|---|
| A plain `WHERE` that takes one in a thousand | 0.05 | 0.05 |
| `n >= 30` by card | 2.3 | 1.9 |
| `COUNT(DISTINCT card)` between two limits, by merchant | 5.5 | 4.7 |
| `amount > 5 * mean` by card | 10.2 | 8.9 |
| `amount > mean + 9 * spread` by merchant | 30.6 | 16.7 |

The guess was that the cells would dominate at busy merchants. They did not: 56% of all samples were in the bounds' exact fractions, mostly `BigInteger`'s gcd and root. Longs now do those where they can.
What stands in the way: those fractions still take 31% of the samples, and reading members 26%. A first test in doubles would spare most events the fractions, but would be a second copy of the arithmetic.

`replay` took one merchant's 2 million events, at 100,000 a second and with a range of 10 s. A `SUM` took 23 s of CPU in a heap of 1 GB, and 28 s in one of 96 MB, with the same counts of alerts. A `COUNT(DISTINCT)` of 630,000 values took 36 s in 1 GB.
Slices have been run only on small cases, and are far slower.

`bench workloads/payment-rules.json --nodes 6 --rate 500000 --seconds 45` ran three times on 32 cores. The runs end before any event leaves a frame. Nothing was shed, and the 1,741 sampled alerts of 14,541 were right each time.

| p99 in ms: receipts; totals; pairs | Alerts with `OVER`; on pairs | Missed pairs of 2 million | CPU s per million |
|---|---|---|---|
| 60; 130; 186 | 357; 291 | 1,293 | 14.1 |
| 43; 101; 174 | 293; 278 | 357 | 11.9 |
| 38; 102; 178 | 298; 272 | 80 | 11.5 |

Flink has not been run on these two rules. It took 17 to 22 for [two others](views-against-flink.md), so half of its CPU is unlikely as yet.

Of the 30 public rules, a cluster now takes 16 as they were written. The other 14 need longer windows, tables, `LAG`, distances, top N or sessions.

## Left out

- **Two ranges or two partitions in one view.** Each needs its own `Frames`, and two partitions need a second exchange.
- **`EXISTS` in the inner `WHERE` beside `OVER`.** An event would be doubtful in its own frame, and `COUNT(*)` could be 0. `FILTER` and the outer `WHERE` say the same more clearly.
- **Fresh reads.** A tail is summed by rounds, and a frame needs single events.

## How it is checked

`RandomViewsTest` holds `replay` to `reference/frames.py`, which tries every two events, and to DuckDB's `OVER`. A third of the simulator's views judge single events, and replace or are replaced by views of windows.
Verdict 140 of `check/run` follows two such views on real processes through kills, a pause, a cut and an emptied disk.

## A second reading

No wrong answer was found. Two windows of one name were accepted, and the first was used. They are now refused. The reference promised any condition in the outer `WHERE`, but `IN` takes no aggregate.

| Tried | Held to |
|---|---|
| Three runs of four nodes, 66,000 events in all: stamps from 0 to 500 ms wide and on a grid, repeats, NULLs, a key with 60% of the events, twelve replacements and a drop. Two had `memory_mb=4`, one had `window=5s`, and two had three kills each | A separate brute force (of 1,500 events where the partition was `key`), `replay`, and `audit --check-alerts`. Each event was judged by exactly one version |
| Readers that moved between nodes at random alerts, and alerts over 15 minutes old after a restart of all | The first stream |
| 57 queries on point stamps, with `NOT`, `CASE`, NULLs and names that hide columns | SQLite, which could judge 55. Its `MIN ... FILTER ... OVER` keeps values that have left the frame, so that was written with `CASE` |
| A folder of 0.3.0 whose view of windows was then replaced by one of events, while 0.3.0's Java client sent | Its earlier alerts, and the audit |
| The Python package, `views webhook`, and Kafka's source task from each offset | The same alerts. The page's script showed them in a simulated DOM |

Not tried: a real browser or Kafka broker, an accepted loss, `EXISTS`, and rates above 400 events a second. The page fetches all alerts of 90 windows to show six, which a rule that takes most events will make slow.
