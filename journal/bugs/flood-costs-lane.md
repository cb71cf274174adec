# One token's flood of costly queries gets another's events refused for a moment

**Open.** Nothing is lost or wrong, and the refusal says to try another node.

**Found by.** [A probe of floods](../client-limits.md#before-and-after).

**How it shows.** `bench/probes/floods.py costly_queries` sends 12,000 queries a second. In two runs, 2 of 47 and 1 of 49 events of another token were refused as `unavailable`, each time for about a second or less. The three nodes and the flood shared three cores.
`unread_answers`, which once did the same, had no failure in 30 rounds.

**Cause.** Not proven. [The measurements below](#where-the-loops-time-goes) point to a lack of cores. The collector was suspected, but in the second run the longest pauses, of 295 to 398 ms, came 13 s before the refusal. The node logged nothing.

**One possible cause, fixed.** When a connection closed, the loop withdrew all of its open asks, up to 10,000, in one task. A profile of the flood had 8% of the loop's samples there. They are now withdrawn one in each of the token's turns.

Nothing shows that this was the cause. The refusal did not come again in seven runs without that change, on three cores or two, nor in two runs with it.
On two cores, the slowest receipt took 359 and 389 ms without it, and 390 and 679 ms with it.

**What is left to try.** `ReadShare` charges a thread only after it has worked, so many may work at once. It could also limit their number.
An owner's loop reads the asks that other nodes pass on as they come, up to 1 MB for each token, and not in turns.

**Test.** `BackPressureTest.theLoopGoesOnWhileThousandsOfAsksAreWithdrawn` shows the withdrawals. [A later test](#asks-that-are-passed-on) shows the lost lane.
A first attempt to show it in simulated time failed. Three nodes that [pay for their work](../charging-for-work.md) took 20,000 events a second. For 10 s one was offered 12,000 such queries a second, and those still open were cancelled each second.

| How the queries entered the loop | Result |
|---|---|
| 1 or 12 at a time, with other tasks between, much as `CallScheduler` does it | No refusal and no takeover in five runs, with machines up to three times slower |
| 12 every millisecond, however far behind the loop was | A takeover, and refusals as `unavailable`, in both runs. The server does not queue calls like that, so this was not kept as a test |

The simulation has no TLS, sockets or garbage, and its nodes don't share cores.

## Where the loop's time goes

In these runs three nodes and the flood shared two cores. The other token sent an event 50 ms after each receipt, on one connection. The JVMs logged their pauses, and each thread's `schedstat` was read every 100 ms.

| Also on those cores | Runs | Refused | Slowest receipt | Longest pause of any node |
|---|---|---|---|---|
| Nothing that we started | 3 | 0 of 1,065 | 0.31 s | 154 ms |
| Two busy loops | 1 | 0 of 191 | 0.72 s | 290 ms |
| Two busy loops, and no flood | 1 | 0 of 494 | 0.04 s | 42 ms |
| A JVM that ran simulations | 2 | 11 of 168, and 11 of 153 | 0.48 and 0.62 s | 91 and 442 ms |

The refusals came in about the first two seconds of the flood. Just before, the flooded node's loop had run for 49 ms and waited 167 ms for a core in one run, and for 97 and 617 ms in the other. Compilers and workers waited with it.
So the loop was not in one long task. In the first run no pause was long enough to cost a lane, which takes 400 ms of silence.
No arrangement gave the refusal every time without other programs' help.

## Asks that are passed on

`ReadFloodsTest.queriesThatAnotherNodePassesOnCostTheOwnerNoLane` is expected to fail. A quick node passes 12,000 queries a second on to an owner with one core, and at most 10,000 are open.
That way has no turns in the server either, so the objection to the first attempt does not apply.

| The owner is slower by | A takeover within 4 s |
|---|---|
| 1 | No |
| 2, 4 and 6 | Yes, and about a third of the events had no `saved` by then |
| 6, without the flood | No |

So this is one cause of the symptom. That it was the probe's is not proven.

## A window on unread asks, which lost

"Try a window on the asks that a node has not read" kept a token's further asks on the node that passes them on. An answer or a mark showed how far the owner had read.

| Unread asks allowed | A takeover in that test | What one token can pass on over a round trip of 229 ms |
|---|---|---|
| 32 | No | 140 a second |
| 256 | No | 1,100 a second |
| 256, and 50 for each ms of the round trip | Yes | 50,000 a second |
| 256, and twice what was read in the last round trip | Yes | No limit, after a few round trips |

The last column is arithmetic. A window that protects a slow owner holds back a quick one that is far away, and a flood is rarer than that, so it was taken back.
What is left to try is to send a turn's asks and answers in one message each, since the owner pays mostly for their number.
