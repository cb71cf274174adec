# Two nodes of five that were cut off together gave zeros in place of 503

**How it showed.** Five nodes with three holders, and two of them cut off from the rest. For the 13 s of the cut, both answered `/v1/totals` and fresh reads with 200.
A card with about 20 payments read as 0 or 1. The answers were provisional, and their `complete_before` was old and true. With another pair of the same cluster, reads were not answered.

**Found by.** [The check from outside](../check-of-040.md), in the record of its scenario for leases.

**Cause.** `LaneSilence` called a lane unheard if its home was silent *and* it had no quorum, and refused if most lanes were. The two nodes were the other holders of a silent node's lane, and led it, so that one was heard.
So was the lane of one of the two, which had no quorum, since its home was not silent. That left two unheard lanes of five, though only two ran.

**Fix.** A node refuses if most homes are silent, unless all their lanes have gone on within its reach. Only then can none of them be saving events elsewhere. A second reading broke two earlier forms of this, in the simulator:

| It refuses if most homes are silent, and | Result |
|---|---|
| most lanes have had no quorum for 2 s | Another two of the five led four lanes, and answered, while the fifth lane could save every event |
| any silent home's lane has had none for 2 s | With `grace`, 16 nodes that had outlived a region of 20 refused a read. Gossip takes its lanes in turn, so news of one may be older than that |
| **any silent home's lane has had none for 2 s, nor since 2 s after the last home fell silent** | Chosen. Both cases are right |

**Tests.** `StaleTotalsTest`: `twoOfFiveThatLeadTheLaneOfASilentNodeStillGiveNoZeros`, `norDoTheyIfTheyLeadMostLanesWhileAnotherGoesOnWithoutThem` and `norAreTheyInALargerClusterWhereNewsOfEachLaneTakesLonger`.

**What is left.** Either half of an even split still answers, with what its own half has saved. When most nodes die at once under `grace` or a hold, reads are refused until there is news of all their lanes.

## A second reading

On five real processes at 9c09d5abb, each of the ten pairs was cut off in turn, and `/v1/totals` was read from 5 to 9 s later. The other three always answered. Seven pairs gave only 503, and three gave only 200.
Holders move after each cut, and we did not record them there. In a second run one pair of three answered: its frontier was current, so all lanes had gone on within it, as the rule allows.

**Found, and [mended later](larger-side-of-a-cut-gives-zeros.md).** The three others then saved nothing, and still gave 200, provisional and with an honest `complete_before` that was 9 s old. So they lacked all that the pair saved.
They hear most homes, and can't tell a pair that is cut off from one that is dead, in which case their totals would be whole. Both earlier rules had the same limit.
