# Two nodes of five that were cut off together gave zeros in place of 503

**How it showed.** Five nodes with three holders, and two of them cut off from the rest. For the 13 s of the cut, both answered `/v1/totals` and fresh reads with 200.
A card with about 20 payments read as 0 or 1. The answers were provisional, and their `complete_before` was old and true. With another pair of the same cluster, reads were not answered.

**Found by.** The check from outside, in the record of its scenario for leases.

**Cause.** `LaneSilence` called a lane unheard if its home was silent *and* it had no quorum, and refused if most lanes were. The two nodes were the other holders of a silent node's lane, and led it, so that one was heard.
So was the lane of one of the two, which had no quorum, since its home was not silent. That left two unheard lanes of five, though only two ran.

**Fix.** The two conditions are counted apart: it refuses if most homes are silent, and most lanes have had no quorum. All that was refused before still is. Nodes whose lanes go on after most of the others have died still answer, and so do most members in a stall.

**Test.** `StaleTotalsTest.twoOfFiveThatLeadTheLaneOfASilentNodeStillGiveNoZeros`.

**What is left.** Either half of an even split still answers, with what its own half has saved.
