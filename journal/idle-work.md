# Less work where no final is near

## The problem

At 5,000 events a second, a warm node took 132 ms of CPU a second, of which about 27 went on events. It sent 1,400 messages, its threads woke 5,000 times,
and a quarter of its time was the journal's writes. A lane appended every 6 ms, each holder synced each entry by itself, and feeds moved 25 to 50 times a second.
Finals wait for only six of those steps.

## The roofline

A receipt needs a round trip of 76 ms, so 115 ms allow an entry about every 25. Provisional totals within 300 ms, and the heartbeat, allow a step every 100.
A wake-up with one message costs 50 µs, and a write with both syncs 150. For each node and second, estimated:

| | Count | ms |
|---|---|---|
| Events | 5,000 | 27 |
| The bench's batches, one every 3 ms | 333 | 10 |
| Messages: 90 with the follower that receipts wait for, 100 with the others, 50 notices, 100 in feeds | 340 | 17 |
| Writes, if all lanes share them | 50 | 8 |

That is 62 ms. We reach about 79, with 510 to 610 messages and 100 writes.

## What each change gains

Each row includes those above it. Simulated with `simulate --calm --nodes 48 --clocks everyday --seeds 1..2`. CPU is from one run each of 12 real nodes in one process, with `--wan`,
without the compiler, on a busy machine.

| | Messages | Slowest receipt, ms | Provisional p99 | Totals | CPU, ms | Workers' wake-ups |
|---|---|---|---|---|---|---|
| Before | 1,242 | 86 | 231 | 160.4 | 132 | 2,968 |
| Slots of 22 ms, common steps of 87, and a read index from the leader alone | 745 | 104 | 258 | 160.9 | 86 | 1,230 |
| Spare time, fewer reports, shared ticks, and one system call for a commit's receipts (not timed apart) | 645 | 104 | 274 | 160.4 | 79 | 732 |
| A waiting look-up raises its barrier only in its last second | 547 | 105 | | | | |

On 32 cores, three runs each in turn, `warm.json --nodes 48 --per-process 4 --rate 240000 --wan`, from second 45 to 66, so with the compiler. Every answer was right.

| | CPU s per million | Messages | Receipts p99 | Provisional p99 | Totals p99 | Pairs p99 | One authorization p99 |
|---|---|---|---|---|---|---|---|
| 926ea8bf | 46.3 to 47.3 | 1,053 to 1,062 | 96 to 99 | 259 to 266 | 232 to 234 | 272 to 279 | 282 to 285 |
| Now | 28.8 to 29.8 | 524 to 525 | 106 | 255 to 259 | 195 to 199 | 240 to 246 | 301 |

## Takeovers

A sender is suspected 140 ms after its usual gap, and that gap has doubled. So a receiver now works out from the frontier when the next message is due.
The slowest window's totals, as a mean of 18 seeds on 24 nodes, went from 310 to 310 ms after a kill, 334 to 335 after a pause, and 465 to 482 after a region's cut (worst: 642 to 649).

**Wrong guess.** Against an older commit, kills seemed 50 ms slower, and we blamed the batches for the holder at home, whose shorter log could lose it the election.
The commit "Send the holder at home each entry at once, and batch only its writes" cost 36 messages and gained nothing. The 50 ms had come with other changes in between.

## What was left out

- **Naps of the loop** gave 18% in a prototype. They would move stamps by milliseconds, where pairs are judged within 10, and receipts have no time left for them.
- **Other flags for the compiler.** Twelve nodes in three processes, with the three variants side by side, once. What the compiler saves, the node loses:

| | Compiling in the first 70 s, CPU s | From second 50, ms for each node: compiler, the rest |
|---|---|---|
| As they are | 34 | 17, 114 |
| Half the limits for inlining | 27 | 12, 122 |
| A third to a fifth of the second compiler's thresholds | 42 | 23, 112 |

## Attempts to break it

Twelve real nodes with `--wan` lost power all at once under load, four times, and were killed, paused and emptied in pairs. No saved event was lost, and every final was right.
Simulated windows from 10 ms to an hour, a `pace` of 10, `grace` and holds caused no takeover. Receipts stayed within 103 ms at a `pace` of 1, and took up to 327 at 10.
A hold near a window's end made 12 nodes ask for up to 40 needless stand-in feeds. We did not trace that.
