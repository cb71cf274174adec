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

## What is left

Pairs still miss the aim for the two Asian nodes. Our guess, which we have not tested, is that their subscribers must go to a far owner until a stand-in has
caught up on two horizons of ids. Waiting for that would make a shutdown's length depend on the load. [Later work](slow-start.md#planned-restarts) found the cause.

## Wrong guesses

- We first compared with the windows just after the cluster's start, and saw 30 ms that never went away. Those windows are simply
  earlier than later ones, with or without a restart. The comparison is now with the windows just before it.
- An early run of `maintenance.json` stalled for six seconds in each of three restarts of London, when stand-in owners began to catch up. We
  suspected the lanes that had just shrunk to two holders, but could not show it without load. It was gone, in three of three, from the
  day's next build, which had the commit "Pace a catch-up while other owners give the finals". That is the likely cause, but we did not prove it.
