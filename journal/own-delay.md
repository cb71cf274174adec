# A node's own delay

## The problem

Six flooded seeds had not recovered 30 s after healing. We added up each network card's time by topic and direction, every two simulated seconds.
In all six, one to three cards stayed 4 to 14 s behind, and most of their time went to feed messages coming in. Lane replication took up to
about a fifth of a card's time, and gossip and polls one or two parts in a hundred. So retransmissions and polls, which we had suspected, were not the cause.

[Flow control for streams](stream-flow-control.md) makes all six pass, but seed 6000800 only with a few seconds to spare. Two things still fed a queue:

1. To a node whose own card is behind, every stream looks late. It asked stand-ins, whose messages waited in the same queue and made it longer.
2. Such a node still sent snapshot chunks, which took up to half of its card's time in seed 6000800. They came seconds after the asker had given up, and were dropped.

## What we chose

**A node measures the delay at its own end** (`gossip.OwnDelay`). Gossip already times round trips. The delay is the least by which the latest answers
of three peers exceeded their usual round trip. One slow peer therefore does not count, and a single quick answer ends it. No message was added.

**A server is late only by what exceeds that delay** (`StreamConsumer.isServerLate`), once the delay alone makes every stream late, at 350 ms. So a node with a queue lets its stand-ins go, and still replaces a server
that dies. A relay with a queue still tells its owners that it is stale, because for them another relay does help.

**A request for a chunk says how long the asker will wait**, and a source whose own delay is longer sends nothing. The asker behaves as before: it waits
twice as long the next time, and then turns to another source.

## Figures

The eight seeds that had failed, and the first 40 from 8100000 that flood nine or more nodes with `replicas = 5` and last under a minute. All have flow control for
streams, and all pass. The time is from the end of the faults until every check of recovery is done. Each of those checks may take 30 s.

| | Mean, s | Seeds that took 20 s or more | Seed 6000800, s | Longest, s |
|---|---|---|---|---|
| Without the own delay | 13.7 | 11 | 33 | 35 |
| With it, however small | 12.4 | 6 | 24 | 37 |
| **With it, once it is over 350 ms** | 12.4 | 6 | 27 | 31 |
| With it, and windows that shrink | 12.2 | 6 | 24 | 36 |

The gain is modest. Counting even small delays made a planned restart add 54 ms to a window, where `PlannedRestartTest` allows 50. Before there was flow control for streams, judging lateness this way alone made all six seeds pass,
but not seed 6009636.

The last row shrank each stream's credit by the square of the delay, once that was over 350 ms. It gained nothing here, and would starve a node whose link
is slow without being full. It is in the commit "Measure a node's own network delay, and neither hedge against it nor add to it", and the next commit removes it.

Seed 8002027 failed with flow control alone, and passes with this: its queues are gone 23 s after healing, where two cards had still been 2.6 s behind after 29 s.
The own delay also lets a stale relay be given [only 350 ms](a-lost-region.md#why-a-cut-costs-more-than-a-kill), which had made seed 6000800 fail.
With both, all 48 seeds pass, in a mean of 12.8 s.

## What is left

- The measurement comes through the queue that it measures, so it lags by that long. The first stand-ins are still asked.
- A card that a flood has left 9 s behind drains at about half a second per second, since lanes and feeds go on using it.
- The simulator is harsher here than a real cluster. An event in a flood stands for thousands, but a stream's credit and a chunk do not go below 4 KB, which then
  stands for up to 17 MB. A real chunk starts at 1 MB, and a real node shares its credit among its rows or lanes, down to 512 KB each. With credit of 2 MB and chunks of 1 MB, three of
  the six seeds passed on the old code. We left the simulator as it is.
