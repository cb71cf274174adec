# The first seconds after a region is lost

**Problem.** On 400 machines a killed region cost 1.4 s even with snapshots, and some node reached 400 connections. On 48, the swap
of holders five seconds after a death cost as much as the death (all measured from outside). The aim is 1 s for a region, and 650 ms for a node.

The figures below are simulated, with clocks like those of `everyday.json`. Those for 400 nodes are single seeds in which work is free, and a new connection
takes three round trips, as with TLS. Those for 48 are from `simulate --calm --load 5000`.

## What was on the way, and what we did

1. **Stand-ins that need no new connection.** The first stand-in of a relay was the home of one of its lanes. It was connected to the column's
   owners only by luck: while two regions of equal size relayed each other's rows, it was itself a relay of that column. `RelayPlacement` now
   chooses such a node on purpose. It takes it from the region of the remaining follower, which learns of commits half a round trip before the leader.
2. **Relays that stay.** When the region counted as away, relays moved once more, to wherever the new holders were. The new relays had no backlog,
   just when the stand-in owners needed one. Now the order of the stand-ins does not depend on the new holders.
3. **Swaps that open no stream.** At any change of a lane's holders, each of its relays asked all of them. Now it does so only if the holder that it
   reads from may be dropped.
4. **Idle connections.** When a lane's speaker fails, 20 relays need a holder in another region. Each follower of a stream now keeps its next server connected,
   with two bytes every 3 s. At 400 nodes that took the mean number of peers from 99 to 129. Together with telling both followers of a leader's sync, it
   added 5 messages a second to 1,118. We did not measure its gain alone; by arithmetic it is two or three round trips of about 80 ms.
5. **The better leader.** Among equal logs, the follower that feeds the relays won the election, and then learnt of each commit after a whole round
   trip. Now the other follower wins. For Singapore's lanes that is 82 ms instead of 165.
6. **A silent region.** A follower gives a leader 400 ms, rather than about 160, if it has lately been late or has just sent a window's end.
   One such lane in a region is enough to hold a window up: a cut of us-west cost 882 ms in one seed at 48 nodes. `RegionFailureDetector` treats the silence of two or more
   peers of a region, and of all its other nodes, as lost connections. That seed then took 633 ms.
7. **The short limit more often.** It now holds until the window's last early step, since pairs wait for that. And a leader gets the long limit only if it
   spoke again within 800 ms, not after every takeover. Over 12 seeds at 48 nodes, a cut region's slowest pairs went from 692 to 625 ms. With 0.05% of packets
   lost for 8 s, there were 3 changes of leader in those seeds, against 2 before.

| 400 nodes, Virginia killed | before | after |
|---|---|---|
| Streams opened when the holders are swapped | 41,858 | 0 |
| Messages of a node in the busiest second | 2,255, from 1,070 | 1,359, from 1,182 |
| Private merges | 198 | 0 |
| Totals / pairs from 10 s on, in ms | 240 / 265 | 192 / 218 |

"Before" is the commit "Feed each owner from a cursor into its relay's backlog, and ask no stand-ins while cut off". "After" also has
the better speakers and owners of [distance.md](distance.md), which took 15 ms off a calm window. The slowest window was then 366 ms for that kill,
585 for a cut of us-west, and 546 for a pause of one node there.

## The 400 connections

We guessed that they came from nodes that were cut off and asked everybody, or from stand-ins that crowd onto a region's last node. Counting each
first message by its topic showed neither: they came after every **start**. `LaneDirectory` asked about 46 lanes a second, and an idle connection lasts 5 s, so
the mean was 389 peers. It now asks about 11 a second beyond the first 48, and the busiest node had 252. The price is that a node of 400 is
whole after about 31 s instead of 9. It is ready as soon as before.

## What failed

- `RegionFailureDetector` first wanted three peers, and never acted at 48 nodes, where a node hears only two of another region.
- It then took the gaps of a lone peer for false alarms, and was always too wary to act.

## What is left

- In those seeds a pause came 8 s after the same region's cut had healed. For three nodes in Singapore and Tokyo it cost 665 to 766 ms, which is
  over the aim; for the other nine, at most 515. We suspect that the lane's hand-back leaves the long limit in force, but have not shown it.
- Dials to dead nodes are as they were: at most one for each peer that is in use, every 100 ms to 1 s. The simulator does not charge for them.
