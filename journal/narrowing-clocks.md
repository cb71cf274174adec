# Narrowing clocks

**Problem.** A window waits until the slowest clock's `earliest` has passed its end, and that trailed by 200 ms. The same
width filed events in the wrong window, and made most `possible` pairs false. We had
[turned narrowing down](trusting-a-clock.md) because a stamp would depend on other nodes' clocks. The contract now states
that dependence, as `clock_faults`: how many of a node's witnesses may be wrong at once. We first wrote that it counts the wrong clocks
in each region. That was untrue for regions of fewer than 2 `clock_faults` + 2 nodes, whose witnesses span regions.

**Choice.** The rule of Schmid and Schossmaier: widen each witness's own reading by the whole round trip and by drift, take
the (f+1)-th highest lower edge and the (f+1)-th lowest upper edge, and cut that to the node's own interval (`NarrowedClock`).

`./tidemark simulate --calm --nodes 48 --seeds 1..5 --clocks C --set clock_faults=F`, means in simulated ms:

| clocks | `clock_faults` | stamp width | totals final | pairs final | one authorization | messages per node and s |
|---|---|---|---|---|---|---|
| everyday | off | 100 | 363 | 516 | 439 | 1,023 |
| everyday | auto | 25 | 206 | 294 | 259 | 1,031 |
| vague | off | 200 | 300 | 472 | 432 | 1,022 |
| vague | auto | 189 | 286 | 453 | 421 | 1,030 |

**It costs ten messages a second,** whatever the size: one question every 200 ms, to the witnesses in turn. They do not ride on
gossip, whose messages are large and go to all regions. A node keeps several samples of each witness and uses the best
edges, so a slow answer under load costs nothing. A node that lacks samples asks eight witnesses at once.

**How many witnesses.** Each needs a connection that a large grid would not otherwise have. The same command with 400 nodes, one seed,
everyday clocks and f = 6:

| witnesses | stamp width | totals final | pairs final |
|---|---|---|---|
| 16 | 46 | 236 | 437 |
| **21, which is 3 (f + 1)** | 36 | 229 | 366 |
| 28 | 29 | 217 | 365 |
| all of the region, 65 or 66 | 17 | 203 | 343 |

We took 21, since the busiest of 400 nodes had 79 connections and we want at most 100. That gives up 26 ms. Neighbours on both
sides are chosen, so that one connection serves two nodes. The connections were not counted at that size: the simulation counts
peers over 3 s, which is less than one turn. Choosing the tightest clocks would narrow more with fewer, but those are the
likeliest to be wrong, and each would get a connection from its whole region.
[Later we took the whole region](the-usual-window.md), at 30 messages a second.

## Keeping it a proof

- **Two local clocks.** The time since a sample is bounded by whichever of the monotonic and the wall clock is less favourable
  (`ClockInstant`). So a machine that is paused with one clock stopped spoils no stamp, and we need no threshold for noticing a pause.
- **chronyd slews the monotonic clock too,** by up to 83,333 ppm as Debian configures it. `chronyc` can't report that limit, and the
  unslewed clock is out of Java 17's reach. So a node reads the daemon's command line and has `chronyd -p` print its
  configuration. We did not measure a real slew: no test here may set the machine's clock. We had expected to read
  directives from the command line as they were given, but chronyd cuts them up in place.
- **The frontier.** A narrowed `earliest` steps back a little when a good sample expires. The stamp is then cut at the node's
  own earlier frontier, and never at a stand-in's. A node that gets its lane back has narrowed by then, and refuses nothing
  (`LaneReturnTest`).
- **Producers' own stamps are judged by the node's own interval,** so that narrowing makes `in-the-future` no stricter.
- **One wrong clock in every region** is within `clock_faults` where regions are large enough to have their own witnesses, but could keep a starting node from ever finding a majority:
  a seat whose two samples disagreed abstained, and the peers never changed. Such a node now draws new peers, and most of a seat outvotes the rest.
  Regions of two nodes needed [another rule](starting-without-a-majority.md).

| Planted bug | Found by |
|---|---|
| Half the round trip | 55 of the first 300 seeds |
| No drift | 1 of those 300, and a story in `NarrowedClockTest` |
| A narrowed reading passed on | None of those 300, but a story. It does harm only where a witness has more than f wrong witnesses of its own, and the node has not |

**`bench` had worked out each event's true time from its stamp,** which narrowing makes impossible. Binary receipts now carry the node's
own interval. A copy that has no receipt, and is found only in the logs, is taken to lie in the middle of its stamp.

## A witness that is down

In a cluster of 12 a node has three witnesses, so one that restarts may be half of its proof. Its readings expired after 5 s, and a neighbour's frontier then fell back by 60 ms or more.

| Option | Verdict |
|---|---|
| Keep readings for longer | Not built. A wrong clock that has been switched off would count together with later ones |
| Ask a returning witness sooner | Not built. It helps only if the node is down for under 5 s |
| Borrow another witness | Not built. Its clock may be no help, and `clock_faults` would count more nodes |
| **Let the last proof take the silent witness's place** | Chosen. It was true if at most f were wrong then, and it fades by the drift, 0.5 ms a second on each edge |

Only f places are filled so, and a false proof can't keep itself alive. The price comes only after more than f were wrong at once: while one of them is silent, the rest can keep the error going until they are mended too.

With `simulate --calm --restart --nodes 12 --clocks everyday`, the ms added to the slowest totals went from 63 to 1 on seed 7, and from 104 to 42 on seed 23.
Before, seven of seeds 0 to 47 added over 50 ms to totals or pairs, and not all for this reason. On seed 16 a returning home takes the seat of a stand-in that was near the lane's far leader,
and one window passes before it leads: 76 ms. That is left.

## A node that comes back

We expected a returning node's wide, not yet narrowed interval to slow everyone. It does not: it has narrowed before it leads.
What did was its taking the place of its stand-ins as a holder. Relays followed the stand-in, which got no more entries, and
noticed only after 350 ms. Now a holder tells its relays at once that the holders are changing, and they ask the others too.

| The slowest window after the return, in simulated ms (48 nodes; 195 is usual) | Virginia | London | Singapore |
|---|---|---|---|
| before | 508 | 456 | 508 |
| after | 269 | 196 | 268 |

The simulation does not charge for cold code or for memory that is touched for the first time. What those cost was not measured.
