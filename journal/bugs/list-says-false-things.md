# `members list` called flowing finals stalled, and copies missing that were there

**How it showed.** With two of four regions down and replaced, finals flowed, and it said "Finals are stalled: Only 2 of 4 regions are there to agree on the time."
After a power cut it said that a lane had "0 of 3 copies", while two nodes that answered had all of it.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** `Redundancy` took a missing majority of clocks for a stall, though only a starting node needs one. And it counted the holders that vote, and called them copies.

**Fix.** Too few clocks are a stall only if some lane has no holder that knows the time. Otherwise they are a warning, as is a node whose failure would leave too few.
A holder that stores the lane counts as a copy, and is named as one that does not vote yet.

**Tests.** In `RedundancyTest`: `nodesThatRunNeedNoMajorityOfClocks` and `aCopyThatDoesNotVoteYetIsStillACopy`.

**Cost.** `GET /v1/members` has a new list, `warnings`.
