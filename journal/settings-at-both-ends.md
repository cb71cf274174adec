# Every setting at both ends of its range

`check/extremes.py` founds three to five real nodes, each with a heap of 1 GB, and sends about 300 events a second, with resends and some stamps of the widest kind.
It kills a node, empties another's disk, and kills all, and waits up to 180 s for `whole` after each. It then compares the receipts with the logs, and 25 windows and
a stream with `reference/results.py`, and runs the audit. Where a final is hours away, it moves all clocks there first. Each case ran for one to seven minutes, on four cores
that were often shared with other clusters and with builds. A case that worked was not run again after later fixes.

## The ranges

| Setting | From | To |
|---|---|---|
| `window` | 10 ms | 1 h |
| `horizon` | 1 µs | 1 d |
| `max_uncertainty`; `within` | 1 µs; 0 | `horizon`, and now 10,000 windows |
| `grace` | 0 | `horizon` |
| `replicas`; `partitions`; `pace` | 3; 1; 1 | 5; 4,096; 10 |
| `keep`; `copy_delay`; `away_after` | 1 µs (0 is for ever); 0; 1 s | 36,500 d |
| `memory_mb`; `copy_mb_per_s` | 1 (0 is half of the heap); 1 | 999,999,999 |
| `clock_faults` | 0, or `off` | 9,999 |
| The two kinds | Any text that is not blank | |
| `tidemark.limit.*` | 1 | No end |

## What ran

| Case | Settings | Result |
|---|---|---|
| `low` | `window=10ms within=0 partitions=1 memory_mb=1 away_after=1s copy_mb_per_s=1 copy_delay=0 clock_faults=0` | Worked |
| `high` | `window=1h match_device=true`, and the largest `keep`, `memory_mb`, `away_after`, `copy_mb_per_s`, `copy_delay` and `clock_faults` | [Never whole after a kill](bugs/long-away-after-keeps-node-out.md). Works now |
| `slow-pace` | `pace=10 away_after=36500d clock_faults=off` | The same. Works now |
| `slow-pace-short-times` | `pace=10 window=10ms away_after=1s horizon=1s keep=1us` | Worked |
| `shortest-keep`, `short-keep` | `keep=1us horizon=1s copy_delay=0`; `keep=5s horizon=1s window=10ms` | Worked |
| `long-horizon`, `long-grace` | `horizon=1d`, without and with `grace=1d` | Worked |
| `long-window-short-horizon` | `window=1h horizon=500ms keep=1us memory_mb=1` | Worked |
| `all-longest` | `window=1h keep=1us`, and 1 d for `horizon`, `within`, `max_uncertainty` and `grace` | Worked |
| `long-within`, `wide-stamps-allowed` | `within=1d`; `max_uncertainty=1d` with narrow stamps | [The audit did not end](bugs/audit-files-signal-for-each-window.md). They work now, with `window=9s` and with `max_uncertainty=10000s` |
| | `window=10ms horizon=1d max_uncertainty=1d` | [Out of memory](bugs/wide-stamp-exhausts-heap.md). **Refused now** |
| `wide-stamps` | `window=9s horizon=1d max_uncertainty=1d` | Worked |
| `stamps-over-many-windows` | `window=10ms memory_mb=1`, and 10 s for `horizon`, `within`, `max_uncertainty` and `grace` | Worked |
| `stamps-over-most-windows` | `window=10ms`, and 100 s for `horizon`, `within` and `max_uncertainty` | Worked |
| `short-horizon` | `window=10ms`, and 20 ms for the same four, with exact clocks | Finals were right, but [connections were closed](bugs/short-horizon-shuts-clients-out.md): 6,435 copies had no receipt. Now 20 |
| `shortest-horizon` | `horizon=2us max_uncertainty=2us` | [Never started](bugs/short-horizon-shuts-clients-out.md). Now it runs, and refuses every event as `past-horizon` |
| `narrow-stamps` | `max_uncertainty=2us`, with exact clocks | Worked |
| `five-replicas` | `replicas=5 partitions=1 window=10ms memory_mb=1` | Worked |
| `least-memory` | `memory_mb=1`, with 5,000 events a second offered | Worked |
| `odd-kinds` | Quotes, a tab and an emoji in one kind, and 2,000 letters in the other | Worked |
| `largest-limits` | Every limit at 2^63 - 1, `copy_delay=30.000001d` | Works, after [two](bugs/largest-limit-refuses-all.md) [fixes](bugs/duration-not-read-back.md) that came from reading |

Reading also found [a `memory_mb` above the heap](bugs/memory-mb-above-heap.md), and [a long `within` that looked like overload](bugs/long-within-looks-like-overload.md).

With `partitions=4096`, the first three cases [did not become whole in time](bugs/many-partitions-never-whole.md). Now all four work, but slowly. The times are from one run each, and all
but the first were on a disk in memory:

| Also | Nodes | Whole after a kill | an emptied disk | a kill of all |
|---|---|---|---|---|
| | 3 | 52 s | 118 s | 31 s |
| `memory_mb=1 keep=30s horizon=2s` | 4 | 113 s | 41 s | 37 s |
| `window=10ms` | 3 | 25 s | 51 s | 34 s |
| `replicas=5` | 5 | 49 s | 120 s | 76 s |

A node that owns 4,096 partitions used well over half a core at this load, and lanes often changed their leader. It had up to 372 threads.

## In the simulator

1,000 seeds ran with settings drawn from the ends that a run can wait for: windows of 10 ms to 5 s, horizons from 250 ms, `within`, `max_uncertainty` and `grace` at the horizon,
1 or 40 partitions, and the ends of `keep` and `clock_faults`. This took a change to `Scenario.settings` that was not kept. No answer was wrong. Four seeds missed a deadline, each with windows
of 10 ms and a size that the simulator had scaled far down. These causes are from their logs, and were not shown by running them again with the usual size:

- Two had answers of under 10 bytes, so a subscriber got one window for each round trip, and could not catch up.
- One had 21 KB for unconfirmed entries instead of 32 MB, which a far node's empty entries are enough to fill.
- One had 45 KB of memory and `within=2s`. Totals [are then final only with their pairs](../docs/internals/storage.md#when-memory-is-short).

## Not tried

- Hours of load. What grows with the windows in a long `grace`, `within` or `horizon` was seen for only a minute of events.
- 4,096 partitions together with stamps of 10,000 windows. By the numbers, one such stamp for each partition takes tens of GB.
- `horizon=1us` and `max_uncertainty=1us`. They need a clock with no error at all, and any wider clock is refused as `clock-untrusted`.
- The limits at 1, `clock_bound`, the regions' round trips, and the numbers of threads.
