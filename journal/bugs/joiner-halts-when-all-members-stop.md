# A joining node halted when all members were stopped

**How it showed.** All three members were stopped in an orderly way while a fourth was joining. The joiner halted with an index out of bounds.

**Found by.** The simulation, with seed 5204422 at 7481fe0c.

**Cause.** With nobody else left, the joiner became its own relay. A relay begins with the holders that are available, and there were none, since a joiner stands in for nobody.
When a holder that was still stopping, or was back, named the real ones, the relay looked at the first of the empty list.

**Fix.** If none is available, it begins with the usual holders. By reading, the other users of that list take an empty one.

**Test.** `ChangingMembersTest.aJoinerToWhichAllMembersAreAwayGoesOnOnceTheyAreBack`. Two earlier stories that only cut the joiner off did not show it.
