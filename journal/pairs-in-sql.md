# Pairs in SQL

**The problem.** Pairs are the product's own result, and no rule could use them. To find payments without a signal, a user polled `unpaired` for each merchant and second.
At a merchant with 300 signals a second that found nothing, unless the cluster had been founded with `match_device`. Three of 30 public fraud rules need a pair.

Views now have `EXISTS` over the signals near an authorization. The three rules run, grouped by the payment's id (`examples/pair-rules.sql`).
As they are published they also need a result for each payment, so the count of rules that work as written stays at 10, and 13 work with at most that `GROUP BY`.

Only the chosen options were built, unless a row has a measurement.

| Question | Chosen | Other options |
|---|---|---|
| How does a doubtful pair reach the bounds? | As a term that lacks the role `FITS`, and `FILED` too unless the midpoints pair. That is what a straddler already looks like, so the store, the screen and the messages are unchanged | Two more role bits, which was the first plan. Every term's head would have grown, and each reader of roles changed |
| Where may `EXISTS` stand? | In `WHERE` and `FILTER`, under any `AND`, `OR` and `NOT`. An event has up to 16 cases. What it adds in all is sure, and the rest doubtful | Only as a part of `WHERE`: no share of payments without a signal. Also in keys and operands: an event's key, or its value in a deviation, would itself be in doubt |
| How are pairs found? | `Nearness`: each grade is `start <= x AND end >= y`, so only the last end among the signals that start soon enough matters | The owners' `PairCounter`: it counts, which needs both sides in memory and a tree for `certain`, and `replay` can't reach it. Forming pairs: 100,000 events of each kind a second at one merchant give over a billion possible ones, with stamps of 57 ms |
| `<>` | Keep the last end, and the last with another value. One of the two differs from any given value | Count the group, less those with the same value. That extends to several `<>`, at twice the work for each. We allow one |
| What does an owner hold? | A slice of authorizations, at about 240 bytes for each subquery. Signals stream past, and none is kept | An index of signals, which a hot merchant makes as large as it likes |
| What does `replay` hold? | One event and three words. Two more sorts bring each authorization behind its signals, and its answers back to it | One sort, with the signals within reach in memory. A file whose times are whole days has them all within reach |
| When may an owner read? | Once the frontier has passed the latest stamp of the round's pages, plus `within` | When the round's windows are final: too soon, since a straddler is in this round, and its pairs belong to the next window. One window later: a second more for each alert. The widest allowed stamp: half a second more, which is what it does when the pages are not in memory |

A subquery is a node of the expression, and not an entry in a list of the view's. So equal subqueries are equal values, and a new `HAVING` that brings one is merged like any other aggregate.
`PairedView` turns one event and its grades into terms, and knows nothing of windows. A result for each payment can ask it the same.

## What the bounds give up

Each subquery of an event is taken to be true or false by itself, and so is each event's. In truth two payments may depend on the time of one signal. And two signals may cover every time that a payment can have, though neither pair is certain.
So the bounds hold, but may be wider than any assignment of true times gives. That is the meaning of `unpaired` too.

## How it is checked

| Against | Where |
|---|---|
| `reference/subqueries.py`, which evaluates the subquery's text for every pair, at the stamps' extremes and at each edge of its range | `RandomViewsTest`, and clause 140 of `check/` on real processes that fail |
| DuckDB's own `EXISTS`, for point stamps | `RandomViewsTest` |
| The simulator's model, in a third of all random views, under every fault | `simulate`, and a story in `ViewStoriesTest` |
| The alerts that subscribers got | `ViewAuditTest` |
| Pairs that are tried one by one | `bench`, for a sample of keys |

A second reading found no wrong answer, by a brute force that shares no code for subqueries with the others:

- Four processes got signals at the range's edges to the microsecond, across windows' edges and up to 800 ms late. One was killed, one emptied, one paused, and then all were killed. In two runs, one with `memory_mb = 1`, all 2,753 finals that were read had the right values, bounds and grade.
- One node with a heap of 384 MB got 800,000 events of one merchant within 1.05 s of stamps, and gave the right count and sum.
- `replay` of 454,968 events of `pair-rule.json` gave exactly the right rows, with times in microseconds and in whole milliseconds as Flink has them. So the difference below is not in `replay`'s counting.

The wider `incomplete` after a loss, and the audit's margins, were only read.

## Not done

**Fresh reads** of such a view are refused. A payment whose signal is still on its way would read as `certain` to have none.

**The comparison with Flink SQL has no result.** We wrote `workloads/pair-rule.sql` for Flink as an outer interval join under a window, and sent it 20,000 events a second on three busy cores.
Flink fell about 30 s behind, and only 1,084 of `replay`'s 2,654 rows were among its own. In a shorter run, the counts that we looked at were lower than ours.
We suspect that its padded rows come behind the watermark while it catches up, and did not confirm that. The form to try next is `OVER` a range of 20 ms, with the authorization's time moved on by 10.
