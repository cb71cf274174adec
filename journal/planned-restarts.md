# What a planned restart costs

**Problem.** A node had no orderly shutdown, so SIGTERM was a crash. Its lane waited for a takeover, its followers and
readers for their timeouts, and every receipt that it owed was left in doubt. Patching is the failure that happens every
night, so the aim was at most 50 ms added to any window.

We kept the old rule that every start is a recovery from a crash. A shutdown flushes nothing and marks nothing as clean.
It only tells others early what they would find out anyway, so safety can't depend on it, and the simulation kills
nodes in the middle of one.

## Three steps, each measured

**1. Say goodbye.** The node refuses events, sends `GOODBYE` to Java clients, ends reads, and marks its streams as closing,
so that followers open another while the old one still runs. Receipts in doubt went from 75 to 0 in `ShutdownTest`.
The slowest window hardly moved: 962 ms against 1,057 for a kill, since its lane still waited for a takeover.

**2. Hand the lanes over.** The slowest window was then 426 ms, where the median was 397 and a kill gave 1,064.
Both runs had 12 real nodes with `--wan`, on a machine that was busy with other work, and are single runs.

**3. Be replaced before leaving.** Real runs were too noisy to judge 50 ms, so we added `simulate --calm --restart`.
It showed that the hand-over itself cost nothing, and that the cost began when the process *exited*, and lasted until
stand-ins came, five seconds later. In between, lanes had lost their nearest follower, and rows their nearest relay.
So a node that shuts down now tells all by gossip that it is away, and a leader replaces a holder that says it is stopping,
while that still votes. The node stays for two seconds instead of one.

The table gives the ms added to the slowest window, in simulated time, with `--nodes 12 --clocks EVERYDAY`. The node is down for six seconds.

| restarted node | totals, steps 1 and 2 | totals, step 3 | pairs, steps 1 and 2 | pairs, step 3 |
|---|---|---|---|---|
| virginia-0 | 59 | 32 | 118 | 13 |
| us-west-0 | 29 | 29 | 41 | 41 |
| london-0 | 27 | 27 | 51 | 40 |
| frankfurt-0 | 25 | 0 | 39 | 7 |
| singapore-0 | 56 | 39 | 117 | 105 |
| tokyo-0 | 108 | 41 | 217 | 93 |

The left columns are from the commit "Measure a planned restart in simulated time". The price of step 3 is that every restart copies the recent
entries of three lanes, and starts a stand-in owner, even if the node is back within five seconds.

One run of `maintenance.json` on 12 real nodes (`--per-process 4 --rate 10000 --wan`, on a busy machine) then had every answer right and no
receipt in doubt. Totals had a median of 291 ms, and the slowest windows took 359 ms for one node's restart, 389 and 421 for a region's,
303 while two nodes joined and 334 while two left.

## Under load

On 48 machines a restart in us-west added 220 ms. `--restart` has no load, so we added `--fault SHUTDOWN`, which takes `--load` and `--explain`. It showed that the slow
windows came from an owner in another region. The stopping node refused queries at once, and under load its stand-in needs a second or more to catch up.
So the node now answers queries until a tenth of a second before it exits. Clients still get their goodbye at once, and ask it through another node.

The table has the ms added to the slowest totals / pairs while the node is away, with `--nodes 48 --clocks everyday --load 5000 --fault SHUTDOWN --for 7`.

| Seed | Node | Horizon | Refusing at once | Answering to the end |
|---|---|---|---|---|
| 1 | us-west-0 | 4 s | 45 / 4 | 7 / 2 |
| 7 | us-west-1 | 4 s | 67 / 55 | 7 / 7 |
| 19 | us-west-3 | 4 s | 74 / 74 | 30 / 43 |
| 25 | us-west-4 | 4 s | 76 / 60 | 3 / 2 |
| 5 | tokyo-0 | 4 s | 71 / 58 | 9 / 13 |
| 11 | tokyo-1 | 4 s | 69 / 68 | 7 / 8 |
| 1 | us-west-0 | 30 s | 45 / 29 | 45 / 44 |
| 7 | us-west-1 | 30 s | 94 / 55 | 15 / 14 |
| 25 | us-west-4 | 30 s | 119 / 139 | 44 / 31 |

With the default horizon of 30 s, seeds 1 and 25 also add 44 and 51 ms after the node has started again, about as before. We suspect that their stand-ins have not caught up by then.
The simulation never showed 220 ms, nor a slow window 4 s after the stop, and the change has not been timed on machines.

The first measurement showed no gain, only the same slow windows two seconds later. The simulated client was at fault: it got no goodbye, and so kept waiting on a connection to a
process that had ended. It now does what the Java client does, in both columns above.

## What is left

Pairs still miss the aim for the two Asian nodes. Our guess, which we have not tested, is that their subscribers must go to a far owner until a stand-in has
caught up on two horizons of ids. Waiting for that would make a shutdown's length depend on the load. [Later work](slow-start.md#planned-restarts) found the cause.

## Wrong guesses

- We first compared with the windows just after the cluster's start, and saw 30 ms that never went away. Those windows are simply
  earlier than later ones, with or without a restart. The comparison is now with the windows just before it.
- An early run of `maintenance.json` stalled for six seconds in each of three restarts of London, when stand-in owners began to catch up. We
  suspected the lanes that had just shrunk to two holders, but could not show it without load. It was gone, in three of three, from the
  day's next build, which had the commit "Pace a catch-up while other owners give the finals". That is the likely cause, but we did not prove it.
