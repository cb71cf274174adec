# Flow control for streams

## The problem

Eight flooded seeds with costs had not recovered 30 s after healing. Counting streams and messages every two simulated seconds showed a
congestion collapse. In seed 6009636, on 13 nodes, 140 streams became 3,400, and feed messages without events went from 2,800 to 50,000 a second.
One network card was 28 s behind at the end, and still losing ground. Three things fed each other:

1. An owner whose streams were late asked all five relays of a row, and kept them all for as long as they were late.
2. A relay whose backlog lacked what the owner needed opened a private merge, which asked all five holders of each lane. So one row could cost an
   owner 25 streams for each lane, and each stream sent the events again.
3. Credit counted only bytes of events. A message without events costs a card about as much as a small one with events, and nothing limited those.

The queues made every stream late, and cost lanes their leaders, which made every stream stale as well.

## What we chose

**Credit counts messages too** (`StreamMultiplexer.windowMessages`, `StreamSender`). A node allows 2,048 messages on the way to it, shared evenly by its streams, and
at least four for each. A sender without credit skips marks, since the next one says all that they would, and sends waiting events in fewer, larger
messages. In calm a stream's share outlasts the second between two credits, so hardly any message is added. Twice a second a sender may go beyond its
credit, like TCP's window probe. Otherwise a stream whose whole window was lost would never show its gap.

**Stand-ins are tried in turn** (`StreamConsumer.askInTurn`), by owners and by private merges. While fewer than two servers answer, the next is asked as
soon as before, so failing over is no slower. When two answer and both are late, they probably share the cause. The follower then keeps the preferred
server, the one that is furthest, and one on trial, which it changes every 3 s. So it can't be stuck on two slow relays. A new relay sends again all
that lies beyond a stalled frontier, so an owner's trials double in length, up to 96 s, unless gossip says that the row has got further elsewhere.
A relay's shared merge still asks all holders at once, because live finals wait for it.

## Figures

The longest queue on any card in the last sample of each run, and the most streams at any time. Samples are 4 s apart. Each is one run, and a change
alters what a seed does, so the trend counts and not the single figure. "Both" was measured before trials doubled in length.

| Seed | Neither | Message credit | Both |
|---|---|---|---|
| 6003504 | fails, 4.6 s, 3,144 | passes, 0.0 s, 3,279 | passes, 0.1 s, 1,208 |
| 6009636 | fails, 28.4 s, 3,474 | fails, 7.8 s, 4,047 | passes, 0.4 s, 1,344 |
| 6000800 | fails, 11.2 s, 684 | fails, 2.0 s, 716 | passes, 0.0 s, 521 |
| 7005362 | passes, 0.1 s, 741 | passes, 0.0 s, 849 | passes, 0.0 s, 642 |
| 7013257 | fails, 5.9 s, 1,646 | fails, 2.3 s, 1,981 | passes, 0.8 s, 648 |
| 7018393 | fails, 4.9 s, 3,275 | fails, 1.3 s, 2,684 | passes, 0.1 s, 1,292 |
| 7018838 | fails, 4.2 s, 2,105 | passes, 0.0 s, 1,583 | passes, 0.7 s, 909 |
| 7019965 | fails, 14.0 s, 2,867 | fails, 3.1 s, 2,750 | passes, 0.4 s, 1,855 |

"Neither" is the new code with a window too large to matter. That alone changed seed 7005362, which failed before.

With 48 nodes at 5,000 events a second each (`--calm --clocks everyday --seeds 6`), the usual time to final and the messages did not change:

| Phase | Totals, ms (worst), before | After | Messages a second for each node, before | After |
|---|---|---|---|---|
| calm | 189 (189) | 189 (189) | 727 | 727 |
| a node is killed | 259 (268) | 259 (267) | 732 | 729 |
| a region is killed | 234 (497) | 231 (497) | 696 | 686 |
| a region is cut off | 263 (350) | 262 (349) | 739 | 729 |

The worst window in the phases when a fault ends rose by 16 to 43 ms, in this one run.

In calm without costs, eight seeds on 48 nodes gave the same feed messages and the same time to final totals, before and after. Two seeds on 400 nodes gave
808 feed messages a second for each node instead of 806, and the same times for totals and pairs. There the mean time to one authorization's final was
213 ms instead of 208 in both seeds, while its worst was 2 to 5 ms less. We have not found out why. On 48 nodes that mean went from 217 to 215 ms.

## Wrong guesses, and what is left

- We expected message credit to be enough, since nine in ten feed messages were empty. It stopped the queues from growing without end, but the
  copies of events from private merges still took over half of all cards' time.
- Tuning when to ask a stand-in did not cure it: a cap of two relays, a doubling wait, and asking none during a backlog (see [bugs.md](bugs.md)).
- A limit on a relay's private merges was not built. Such a merge lasts as long as a stall does, so the owners that wait for one could starve.
- Servers that have not answered yet do not count towards the two. So while round trips take seconds, a new follower still asks all of its servers once.
- Probes and credit cost each stream up to four messages a second, whatever the queue. The bound on streams is what keeps that small.
- Letting stand-ins go at once during a backlog stays. It applies when a stream is on time, and trials apply only when none is.
