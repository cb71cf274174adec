# Status said `survives: two-nodes` while a lane had no majority

**How it showed.** With three holders of one lane dead, finals stood still for good, and status promised that any two more nodes could fail.

**Found by.** Reading.

**Cause.** Status gave every absent holder its stand-in. A lane without a majority can't take one in.

**Fix.** A lane that holds finals back counts only on those of its usual holders that are heard from. Calling every stall `none` would be simpler, but a hold looks the same, and some clusters always have one.

**Tests.** `ChangingPlacementTest.statusPromisesNothingWhileALaneHasNoMajority`.
