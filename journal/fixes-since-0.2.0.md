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

| Each run, in order | 8482ce9b | 263539dd |
|---|---|---|
| CPU seconds per million events | 3.95, 3.43, 3.40 | 3.63, 3.56, 3.54 |
| Receipts at p99, ms | 63, 37, 38 | 36, 37, 38 |
| Totals at p99, ms | 175, 146, 80 | 80, 99, 89 |
| Pairs at p99, ms | 232, 172, 171 | 153, 156, 163 |

| Each run, in order | 8482ce9b | b337981d |
|---|---|---|
| CPU seconds per million events | 4.32, 3.38, 3.53 | 3.93, 3.49, 3.67 |
| Receipts at p99, ms | 82, 36, 37 | 39, 36, 38 |
| Totals at p99, ms | 156, 87, 95 | 89, 114, 102 |
| Pairs at p99, ms | 242, 176, 167 | 175, 168, 154 |

| Each run, in order | 8482ce9b | 014ff4fd |
|---|---|---|
| CPU seconds per million events | 4.05, 3.68, 3.49 | 3.76, 3.65, 3.76 |
| Receipts at p99, ms | 65, 40, 37 | 42, 38, 40 |
| Totals at p99, ms | 148, 107, 86 | 122, 93, 139 |
| Pairs at p99, ms | 247, 177, 152 | 210, 167, 174 |

The first run of each table was the slowest, so the medians flatter the newer commit. That of 014ff4fd is 2% more CPU, which is within the range of 8482ce9b.
In the later runs, 263539dd and b337981d took 3 to 4% more CPU, and the earlier commits nothing that three runs can tell from noise.
Views, subscribers to provisional results, the cold store and the Kafka sink were not timed.

3546ed62 ran three workloads once each on such a machine, with `--nodes 48 --per-process 4 --rate 240000 --wan`. No answer was wrong, and no event was lost, doubled or shed.

| Workload | Events checked | p99 of receipts, totals and pairs, ms |
|---|---|---|
| `everyday.json` | 13,854,200 | 109, 226, 252 |
| `failures.json` | 37,772,419 | 175, 464, 563 |
| `maintenance.json` | 42,631,359 | 198, 354, 408 |

So did 8482ce9b and 0b88003a, in turn. All six runs passed.

| 8482ce9b, then 0b88003a | CPU seconds per million events | Slowest window, ms |
|---|---|---|
| `attrition.json` | 43.2, 40.8 | 632, 567 |
| `maintenance.json` | not kept | 358, 599 |
| `everyday.json` | 29.1, 32.2 | 205, 201 |

The host was busy in the first run of `attrition.json`, and the second of `maintenance.json`.

b337981d ran in the same way, and every answer was right.

| 8482ce9b, then b337981d | CPU seconds per million events | Totals at p99, ms |
|---|---|---|
| `everyday.json` | 34.2, 35.6 | 221, 216 |
| `failures.json` | 38.1, 39.3 | 455, 432 |
| `everyday.json` | 32.6, 34.5 | 210, 237 |

## Promises

An independent tester recorded what clients sent and got back while real nodes failed, and judged that record.

| Commit | Runs | Faults | Events | Outcome |
|---|---|---|---|---|
| 8482ce9b | 23 | 447 | 579,242 | No lost event and no wrong final |
| 616c06b7 | 5 | 143 | 261,206 | Nothing lost outside five accepted losses, nothing doubled, and no judged final wrong. [An export had unsaved events](bugs/live-export-has-unsaved-events.md) |

The second check covered TLS, `keep`, changes of members, `adopt` and restores. It is partial: the machine was too busy to judge any time, its Kafka run never finished, and 115 s of the 350 s of its run with `keep` could not be judged.

On the code of 3546ed62, three of that tester's nine scenarios ran once each, and held: changes of members, `keep` with TLS, and progress on five nodes. So did 400 new seeds of the simulation.
Of the 52 reproductions of the bugs of 0.2.0, 51 held at once. The other could not place its hold, and held when it was run again.

At 7481fe0c another tester ran nine scenarios with 193 faults, Kafka and progress among them, and judged about 579,000 final totals. All held, and the longest gap between finals within `survive` was 1.7 s.
Its direct tries of other promises found three bugs. Of 276 promises, 25 still have no verdict, and many a partial one.
It also forged 178 losses in a record with `keep`. The earlier checker noticed none, so its verdicts on `keep` were weak. The mended one notices 172, and a new run held.

Of the 52 reproductions, 44 ran at 806ddc98, and the eight with Kafka at cd934839, beside five of the others. All held at once. So did one scenario of the promises, with changes of members, at cd934839.

7,750 new seeds at 7481fe0c failed 13 times, in four ways: [a leak of memory for reads](bugs/closed-shard-keeps-the-memory-for-reads.md), [a joiner's halt](bugs/joiner-halts-when-all-members-stop.md), [slow elections](bugs/outvoted-owner-is-waited-for.md) and [a loss that marks too much](bugs/loss-marks-windows-that-a-survivor-served.md). The 400 seeds before had shown none of them.
The fuzzers' 26 targets had [one finding](bugs/forged-view-halts-without-a-reason.md). That target has had no full run since its fix.

At 0b88003a a third tester recorded 19 runs with 301 faults, and judged 900,379 final totals and 89,751 alerts. All held, and its checker caught all 61 forgeries.
Of the 276 promises it called 67 held, 146 partly judged and 52 unjudged. Other testers' finds broke 11. It loosened three checks that had failed, and a second reader found two of those too lax: when views' results go under `keep`, and how long a look-up may be incomplete.
Ten of the 30 parts of `check/run` ran there, and passed: `failures`, `members`, `machines`, `fleet` and `hubs`.

At 6e567325, nine of that tester's scenarios ran with a new seed. Seven held, and both restores showed [a provisional result that hides a loss](bugs/provisional-result-hides-a-loss.md). The 44 reproductions without Kafka held, and at b337981d the other eight.
At 262ca6d9 all clauses of the contract held [but one](bugs/store-audit-fails-after-lost-objects.md).

4,658 new seeds at 0b88003a all passed. Of 6,522 at fbd5c21b, [one failed](bugs/former-leader-is-never-whole.md).

Real clusters of 926ea8bf and 8482ce9b, one with a cold store, were upgraded to be0628e6. Their 9,296 finals, 22,680 events, 6,987 pairs, 1,285 cursors and 1,707 alerts were the same afterwards.
At 0b88003a, `check/upgrade.py` passed from both releases, and so did six stories of another tester. Those allow for two documented breaks: Java clients of 0.2.0 can't read views with `window` over 1 s, and about nine windows that 926ea8bf gave as final after a loss become incomplete.

### The last checks

014ff4fd has the last change of code.

| Check | Commit | Outcome |
|---|---|---|
| The 52 reproductions | 014ff4fd | All held |
| Another tester's record: 22 runs, 693 faults, 1.63 million finals | 5bc94471 | Only two known bugs showed, both since fixed. Of 276 promises, 42 held, 126 were partly judged, one broke, and 107 had no verdict |
| Its 18 scenarios, with a new seed | 014ff4fd | 17 held. [One did not](suspects/pairs-before-a-loss.md) |
| Upgrades of real clusters from both releases, some with a cold store | 014ff4fd | Ten stories held. An eleventh ran out of time on crowded cores |
| `check/run`: 16 parts | 5bc94471 | 14 passed. The others found [a gap in `status`](bugs/status-names-only-one-awaited-lane.md) and [a stalled stream](bugs/resumed-stream-holds-back-its-backlog.md) |
| Its other ten trial parts, and the contract's four | ab3bb94e, 2d63f225 | All passed |
| 3,000 new seeds | 2d63f225 | Three failed, and are in the README's known issues |
| The fuzzers | 5bc94471 | [One finding](bugs/forged-key-column-halts-without-a-reason.md) |

That tester loosened four checks of the record. A second reader found three of them looser than the promises: on alerts in a loss, on exports of given-up events, and on a cut-off node's look-ups.

## What we got wrong

Attacks on the fixes found many further bugs. Three patterns came back.

- **A test without load.** The fixes for [a hung read](bugs/hung-read-under-load-and-a-restart-stop-finals.md) and [a full disk](bugs/full-disk-takes-declined-entries-at-a-restart.md) passed tests in which no journal filled up.
- **Each node judges for itself.** A full node [behind a slow link](bugs/full-disk-with-a-slow-link-fills-up.md), and named nodes [that were cut off](bugs/second-gone-gives-up-intact-nodes.md), saw another cluster than their peers did. So did a node that had [missed a view's replacement](bugs/stale-node-rewinds-an-alert-stream.md).
- **A rule for a rare misuse stalls plain use.** One [against given-up folders](bugs/given-up-folders-save-events.md) failed three older stories of restarts, and was undone.

Later attacks found further regressions. Three fixes were undone: [a check of casts](bugs/cast-check-refuses-valid-payments.md), [one of changed transforms](bugs/orderly-change-of-a-transform-fails-the-sink.md), and [reading a broken row again](bugs/piped-open-quote-swallows-rows.md).
Each guessed at what its input had been, and harmed plain use when the guess was wrong.

Two more were undone since older stories failed: [storing idle finals in a stall](bugs/loss-marks-windows-that-a-survivor-served.md), and [rewriting the markers](bugs/copy-on-xfs-spoils-the-markers.md). The checks of 6e567325 and b337981d above still had both.
We saw that late, because a failed story of the engine makes Maven skip those of the simulator.

The rule for [stopping a pipe](bugs/pipe-misjudges-open-quotes.md) took five versions, since an attack broke each of the first four. Our own examples had passed every time.

## Tests that became weaker

Most changed tests were read by someone who had not changed them. These were not found as strict.

- `ViewEdgesTest.aViewIsInForceOnlyOnceItHasBegunHoweverLongWindowsAre` now gives the time of the beginning itself. No test shows that `/v1/sql` waits for an edge that is 3 to 25 s away.
- `check/upgrade.py` requires the older release to refuse a folder only if the format has risen, which it has not since 0.2.0.
- The simulation's missing holder comes back after 5 s if another node's machine [notices that its disk went back](bugs/simulator-overlooks-the-note-at-a-start.md), as it already did with `mark_dir`. Such a node counts as empty, so finals wait for the missing one. That is a cost of noticing.
- `ChangeChecker` lets the end of a move be lost behind a lost statement, and the simulation no longer draws [a restore that loses an unheard joiner](bugs/nodes-accept-different-statements.md).
- `ExportedStatusTest.aCopyThatWasSalvagedFromSeveralPlacesIsExportedOnce` makes its second export from an idle cluster. The fuzzer of entries skips those with a partition from 2^20 on.
