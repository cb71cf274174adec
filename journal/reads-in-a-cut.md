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

## What is left

For the first 2 s of a cut nobody can tell it from a delay, and only `complete_before` shows it.
The end of a cut [needed a rule of its own](bugs/healed-cut-gives-short-totals.md).
