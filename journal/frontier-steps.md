# Batches that end at the same frontier

**Problem.** With narrowed clocks, totals were final after about 250 ms but pairs after about 450, though they need a frontier
that is only 10 ms and half a stamp's width further on. A frontier that passed a window's end was sent at once by every stage.
Any other waited for a timer at the lane's holder (21 ms at 48 nodes, 60 at 400), again at the relay, and again at the owner (20 ms).
The three timers were not in step, and a window waits for the worst of thousands of paths, so it nearly always paid all three in full.

## Options

| option | result |
|---|---|
| Send one more frontier at once, a fixed time after each window's end | Not built. It helps a window's pairs, but not a single authorization's, and it adds messages |
| Every stage ends its batch when its *frontier* passes a step, with steps of 20 ms (the commit "End every stage's batches at the same frontier steps") | The waits no longer add up. More messages, since a timer that is reset by traffic runs slower than its period |
| The same, with steps of 40 ms from about 40 nodes, and 60 ms from about 170 | **Chosen.** Nearly as quick, with fewer messages than before |

In simulated time, 48 nodes, three seeds (`./tidemark simulate --calm --seeds 1..3 --nodes 48 --clocks everyday`), means:

| | totals, ms | pairs, ms | one authorization, ms | messages a node and second |
|---|---|---|---|---|
| timers | 206 | 306 | 265 | 1,031 |
| steps of 20 ms, before a lane's last entry was moved onto the step | 206 | 262 | 228 | 1,281 |
| steps of 40 ms | 206 | 267 | 237 | 848 |

On real processes, timed alternately, three seeds of 40 s each
(`./tidemark bench workloads/everyday.json --nodes 48 --per-process 4 --rate 1000000 --wan`), p99 in ms. Every answer was right.
The first run with timers was the machine's first, on a busier host.

| | totals | pairs | one authorization | provisional | receipts | CPU s per million | messages |
|---|---|---|---|---|---|---|---|
| timers | 287, 253, 250 | 451, 443, 446 | 357, 314, 314 | 333, 272, 300 | 120, 103, 100 | 14.7, 13.9, 13.6 | 1,098 to 1,130 |
| steps of 40 ms | 253, 263, 245 | 336, 335, 321 | 284, 291, 299 | 307, 264, 287 | 107, 100, 99 | 13.4, 13.0, 12.4 | 862 to 881 |

A timer remains at each stage, at twice the step, for a frontier that stands still under a hold or in a stall. A lane that has had no
events for a second takes no steps, so an idle cluster costs what it did, and an idle lane could still delay pairs by up to 100 ms. At 400 nodes it
was far more, and [a lane now rests only in an idle cluster](the-usual-window.md).

**Wrong guess.** That steps of the same length as the old timers would send the same number of messages.

## Shorter steps for wide stamps on a small grid

**Problem.** `AbsenceTest` failed: without Singapore, pairs took 41 ms longer than in calm, against a limit of 40. We guessed that
flow control or the detours had slowed something, but nothing had. Over seeds 1 to 12 on 24 nodes, pairs took 297 ms in calm and 306 without
a region before those changes, and 295 and 305 after them. In the test's seed the widest stamps have 137 ms, so the last authorization of a window
needs a frontier up to 78 ms past its end. In calm it now happened to need at most 66, and without Singapore 71. That missed the
last early step by 1 ms, and waited for the step at 90. Such stamps are usual on a small grid, where a node has few witnesses.

In simulated ms, with `./tidemark simulate --calm --clocks everyday --nodes 24`, and `--without REGION` for the second figure of each pair:

| steps after the one at 70 ms | pairs, seed 4 | pairs, seeds 1 to 12 | calm messages a node and second | other cost |
|---|---|---|---|---|
| 90, 110, and every 20 (before) | 271, 312 | 295, 305 | 1,085 | |
| 80, and then the usual length | 275, 301 | 295, 305 | 1,087 | with vague clocks on 48 nodes, pairs take 393 and not 383 |
| 85, 100, and then the usual length | 280, 307 | 298, 305 | 1,085 | there, 413 |
| 80, 90, 100, and then the usual length | 274, 298 | 295, 304 | 1,100 | there, 413 |
| On a small grid only: 80, 90, 100, 110, and every 20 (the commit "Halve the steps on a small grid while pairs may wait for wide stamps") | 273, 303 | 292, 305 | 1,109 | |
| **The same, and then every 21 (chosen)** | 274, 300 | 294, 304 | 1,083 | none found |

Pairs now wait at most 10 ms for a step there, and not 20. The mean gains little: 1 ms over these seeds, and 5 over seeds 13 to 24.
Grids with steps of 40 or 60 ms are unchanged. Placing a step by the widest stamp that gossip reports was not tried.
