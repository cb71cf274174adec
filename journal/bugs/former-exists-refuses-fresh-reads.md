# A view that had once had `EXISTS` in its `HAVING` could never be read fresh

**Found by** reading, when fresh reads were built.

**How it showed.** After the subquery was taken out of the rule, fresh reads still got 400. The only remedy was a `DROP`, which lost the counts.

**Cause.** A new `HAVING` with no new aggregate shared the old one's state, and that state waits for signals.

**Fix.** A statement that takes the last subquery out begins a state of its own with the old `since`, as one with a new aggregate does. A view that 0.4.0 has left so is still refused, with the remedy.

**Cost.** Owners read a whole window's events again after such a statement.

**Test.** `FreshReadStoriesTest.aViewKeepsItsCountsAndIsReadFreshOnceItsHavingHasNoSubquery`.

## A second reading

On three real nodes under load, the `EXISTS` was taken out as a hold ended, put back, and taken out again. A second after each removal, fresh reads had all the counts since the view began. In between they got 400. Three reads around that time got 503, which was not traced.
