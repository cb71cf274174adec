# The shape of the gossip

**Problem.** A window closes when every lane's frontier has passed it, so each owner needs the
minimum of n numbers, at once and without n x n messages.

**Options.** Commit 32e0206 has all three, chosen by `-Dtidemark.frontiers=everyone|random`, and
d98482a removes those two.

- *Everyone to everyone:* rows of one node, so each lane feeds every owner itself.
- *Random peers only:* each node pushes every lane's frontier to 3 of 12 random peers each 50 ms.
  Events still travel on the grid, and a frontier is used only once the feeds' marks cover it. A
  full version would also gossip each lane's position, so its bytes are understated.
- *The grid:* frontiers ride on the events' two hops, and a relay passes on its row's minimum.

`./tidemark simulate --calm --seeds 1 --nodes N`: real distances, clocks within 100 ms, a batch at
each node every 10 ms, three windows. Rates are per node and second. Gossip bytes are all but events
and results, without framing. The simulation does not charge for processor time. The rivals'
runs are from 32e0206 and the grid's from a later commit, with relays placed as below.

| | nodes | messages | of them gossip only | gossip KB | peers, mean / most | totals final, ms |
|---|---|---|---|---|---|---|
| everyone to everyone | 100 | 2,253 | 10 | 72 | 99 / 99 | 472 |
| everyone to everyone | 400 | 7,754 | 10 | 230 | 399 / 399 | 482 |
| random peers only | 100 | 1,146 | 70 | 57 | 51 / 62 | 682 |
| random peers only | 400 | 1,208 | 70 | 113 | 84 / 111 | 849 |
| random peers only | 1,600 | 1,944 | 70 | 348 | 135 / 197 | 909 |
| grid | 100 | 1,073 | 10 | 39 | 45 / 58 | 473 |
| grid | 400 | 1,127 | 10 | 41 | 60 / 79 | 483 |
| grid | 1,600 | 1,906 | 10 | 65 | 162 / 217 * | 487 |
| grid | 4,000 | 2,770 | 10 | 91 | 247 / 332 * | 487 |

\* These two were measured only 0.5 s after the start, and count stand-ins that were about to be let
go. Measured that way, 400 nodes had 93 / 122 peers and 1,162 messages.

![Messages, gossip and time to final against nodes](../docs/scaling.svg)

**Choice: the grid.** It is as quick as everyone to everyone, to within 2 ms, for a seventh of the
messages at 400 nodes. Random peers take 366 ms longer there and save nothing, as the events need
the grid anyway; their cost is bytes, which grow with n. The rivals were not run at larger sizes than
shown: each already misses at least two of the bars at 400.

| bar | measured |
|---|---|
| messages grow no faster than the square root of n | 2.6 times from 100 to 4,000 nodes (root: 6.3); 2.5 from 400 (root: 3.2) |
| gossip-only messages stay flat | 10 a second at each size |
| time to final at 4,000 within 15% of that at 400 | 0.8% more |
| at 400: 1,500 messages, 100 peers, 100 KB | 1,127, 79 and 41 |

Messages hardly grow from 100 to 400 nodes because the feeds' tick (since replaced by [steps](frontier-steps.md)) slows to its limit of 60 ms, and 431
of them are the lanes' own. The tick does not delay finals: a window's end is sent at once.

**What missed.** The busiest of 400 nodes first had 104 peers. Gossip peers were drawn freely, so
some nodes were drawn far more often than others. Now a region's nodes take the same random steps,
each from its own rank, which gave 98. Choosing as relay the node that is itself in the column
brought it to 79. Real nodes show the same 79, after a peak of about 120 in their first 10 s: while
lanes elect their first leaders, relays ask all three holders.

## How `route` differs from the starting design

- **Feeds are numbered streams that deliver at least once,** not ranges of lane entries. Owners must
  drop repeated copies anyway, so a repeat costs only bytes. Only a gap is dangerous, and one counter
  for each stream finds it.
- **An owner holds one time for each row,** not a position for each lane. An unbroken stream makes
  its frontier proof that the events before it have arrived, and any relay can resume from that time.
  Positions stay between a relay and its own row's lanes, so no message lists all n.
- **A late stream is doubled, not handed over.** The follower asks a stand-in as well, and lets go
  only when one of them has done well for a while. A hand-over needs a right verdict on who has failed
  and an agreed place to go on from. Doubling needs neither, so a follower can afford to suspect early.
