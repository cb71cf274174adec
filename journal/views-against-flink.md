# Views against Flink SQL

**The problem.** Views should need at most half of the CPU that Flink needs for the same rules. That means something only if Flink gets the same events, gives the same answers, and is tuned.
We took `merchant_minute` and `card_spree` from `rules.sql`: one has skewed keys and a short window, and the other millions of keys, a long window and `DISTINCT`.

## The same events and answers

| Option | Verdict |
|---|---|
| Teach the peer's generator cards, refunds and paired signals | Not built: a second copy of the traffic model, and only similar events |
| Compile the peer against `bench` | Not built: the peer is outside the build, so a rename would break it unseen |
| **`tidemark bench events` prints the run's events, and the peer sends them** | The same file goes through `replay --rows`, which gives exactly the rows that Flink should |

A cluster's own alerts can't be compared directly, since its nodes stamp the events on arrival. `bench` checks those [in its own way](checking-alerts.md).

## Tuning the peer

500,000 events a second, measured from second 30 to 60, on 32 cores, one run each. All have state on the heap, reuse objects, sum before the shuffle, and read bytes straight into Flink's rows.
Commit f5c32d14 has the three forms of the SQL. CPU is in seconds for a million events.

| SQL | Subtasks | Checkpoints; buffers wait | Flink's CPU | With Kafka | Results, p99, ms | The cores' wait for their host, s |
|---|---|---|---|---|---|---|
| `OVER` for both | 24 | 30 s; 10 ms | 26.8 | 34.4 | 3,379 | 182 |
| | 12 | the same | 25.5 | 32.2 | 16,375 | 393 |
| | 6 | the same | 20.0 | 24.6 | 2,016 | 70 |
| | 12 | none; 100 ms | 12.9 | 17.7 | 1,061 | 1 |
| `HOP` by merchant, `OVER` by card | 12 | 30 s; 10 ms | 26.9 | 32.8 | 1,532 | 65 |
| `HOP` for both, as ours are written, **at 20,000 a second** | 24 | the same | 568 | 712 | 852, and growing | 1 |

The host was busy in four runs, so small differences mean little. One is large: with `HOP`, Flink merges all 600 steps of every card each second, and needs 11 cores for a twenty-fifth of the load.
Timing that against us would have been a straw man. `OVER` does less than our views, since it never clears an alert, but it is what a user would run.
Our views keep no durable state of their own, so the peer runs without checkpoints too. After a crash it would have to read Kafka again.

Every `OVER` run gave exactly the 139,623 rows of `replay`. With `HOP` none was missing, and its rows for seconds without an event were not checked.

## The result

Three runs each in turn at f38fe4bc, with six subtasks and six nodes: the peer took 22.3, 19.0 and 17.4 CPU s per million, and Tidemark 9.5, 9.7 and 9.3.
**That is 0.50 by the medians, and so level with the goal, not clear of it:** the two pairs on a quiet host give 0.51 and 0.53. Twelve subtasks would have done as well as six.
Our figure includes saving the events, and three copies of totals, pairs and both views.

The runs last 55 s, so no event leaves a window on either side. `OVER` keeps each of the window's rows on the heap, and ten minutes would be 150 million. We did not try that.
