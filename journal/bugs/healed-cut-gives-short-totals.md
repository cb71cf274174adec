# Reads gave zeros as a cut healed

**Found by.** A second reading of [the fix for the larger side of a cut](larger-side-of-a-cut-gives-zeros.md).

**How it showed.** A home and one more holder saved payments in a cut of five nodes. The other three refused reads, as they should. For about half a second after the cut had healed, they answered 200 with none of those payments: 0 of 16 in totals and fresh reads alike.
The same happened when only the holder returned. It showed at three of four ends of cuts on real processes, and in all three simulated ones.

**Cause.** The refusal ended when gossip brought news of the silent nodes. Their events come later, by the feeds.

**First fix.** `LaneSilence` noted in each round of gossip whether a lane was out of reach. After that it refused until the answer's frontier, with `grace` added, was within 2 s of the last such round.
A hold keeps the frontier back though all events have come, so this wait ended after 10 s. An owner that needed longer gave short results again, and one under a hold refused for all of the 10 s.

**Fix.** The timeout is gone. When the lanes are in reach again, the node raises a barrier, as a look-up does. A partition answers once its shard has taken all that came before the barrier, or once its frontier has passed the end of the cut. [The decision](../reads-in-a-cut.md#when-the-refusal-ends) has the other options.
The same mistake was in two more places:

- A pause counted only if the next round of gossip ran before the peers' old messages were read. Now a gap of 2 s between rounds counts by itself.
- A mirror answered from the changes of an owner that was catching up. It now sends the read on if its copy is 2 s behind the cluster's frontier.

**Cost.** One barrier for each node and cut. No barrier passes a stalled lane, so an owner that was cut off or paused refuses until that stall ends. The failures that `survive` names stall no lane.

**Tests.** `SlowCatchUpTest`, `FreshReadStoriesTest.norDoesItGiveThemHoweverLongItsFeedsTakeToReturn`, and for the first fix `StaleTotalsTest.itGoesOnRefusingUntilWhatWasSavedInTheCutHasArrived`. The case on real processes then gave no short answer in two runs, of about 1,000 answers each.

## A second reading

Five and six real nodes and a gateway were read under a standing hold: recent totals, fresh reads and provisional windows, against all receipts over 3.5 s old. One node was paused, killed, cut off, restarted inside a cut, or given a wrong clock, and all were paused at once, also with one dead.
No answer was short. No read outside the faulty node was refused later than 0.6 s after a fault had ended. The load was light, so no catch-up was long.
