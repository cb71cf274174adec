# When a read of the present is refused

## The problem

A scorer takes a zero to mean that nothing has happened. In a cut, two nodes of five saved about 35,000 cents for one key, while the other three answered 200 and zero.
The rule had been to refuse if most homes are silent. But one home and one more holder are enough to save, and a cut-off pair looks just like a dead one.

So a refusal must cost some reads when nodes are dead. It must cost none in the failures that `survive` names, also under `grace` or a hold, when the frontier says nothing.

## The options

Only the first and the last were run. The others fail on paper.

| Refuse if | Outcome |
|---|---|
| Most homes are silent | Zeros on the larger side, in 2 runs of 2 |
| The frontier is old | Refuses under every hold |
| Any lane has had no quorum for 2 s | Refuses for a stalled lane whose home is in reach, and so saves nothing. Also in a large cluster, where [news of one lane takes longer](bugs/two-of-five-give-stale-zeros.md) |
| A home and most of its usual holders are silent | Misses a home that is cut off with a stand-in. Refuses when a holder dies long after the home, though the lane has replaced that |
| The same, but only until the silent side's lease ends | What was saved before is still missing then |
| **A silent home's lane has had no quorum here since the last node fell silent, and the silent nodes may be most of its holders** | Chosen |

Only a lane's holders know who holds it. Any other node works out whom the lane would have had at its last known quorum, and refuses after 2 s if most of those are silent.
That guess can be wrong. So it also refuses once news of a quorum is overdue, if as many nodes are silent as a quorum needs.
Overdue is 2 s and twice the longest usual gap in gossip about one lane: 5 s with five nodes, and 9 s with 36.

## What it costs

While a lane is stalled because its home and another holder are dead, reads of the present fail unless they say `allow_stale`. Finals are stalled then too. Fresh reads gained that parameter, the query type 34, and a flag in the ask for tails.
A read with a recent frontier costs one more reading of the clock.

## When the refusal ends

Gossip comes back [before the events do](bugs/healed-cut-gives-short-totals.md). The first two options and the last were built.

| It ends when | Outcome |
|---|---|
| The silent nodes are heard | Zeros for half a second |
| The frontier has passed the cut, or after 10 s | Zeros from an owner that needs longer, and 10 s of refusals under a hold |
| Each mark of a feed says when its oldest lane last wrote, and that is after the cut | It would do, but adds bytes to every message and trusts the leaders' clocks. A stalled lane writes nothing, so it gains nothing there |
| The same, and that time replaces the rule above | One rule instead of two, but any owner or relay that is 2 s late would refuse, also in a failover that `survive` names |
| **The frontier has passed the cut, or a barrier from after the cut has reached the shard** | Chosen. Feeds had barriers already, and those need no clock and pass any hold |

That the feeds have passed the barrier is not enough, since a fresh read overtakes the events that wait for the shard. So the barrier is queued behind those, and a read is judged by how far it had come when the read began.

## What is left

For the first 2 s of a cut nobody can tell it from a delay, and only `complete_before` shows it.
