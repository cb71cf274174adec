# A pipe that woke from a suspension went on with a prefix that was another's

**Found by.** An independent tester of [the fix for pipes with one prefix](rest-of-a-pipe-reuses-ids.md).

**How it showed.** A pipe was suspended for four horizons, and a second one then sent three rows with its `--id-prefix`. The first went on. Both said "Saved 3 of 3" and exited with 0, and the finals had 71 cents of 371.

**Cause.** A run that sends no notes is taken for dead, but one that renewed its note never looked at the others'.

**Fix.** A run whose last note is three horizons old asks for the prefix as it did at its start, before its next row and at its end. That goes by the wall clock, since timers stand still while a machine sleeps.

**Cost.** One wait of up to 3 s in a stall of over three horizons. Stamped rows don't wait, as at the start.

**Test.** `PrefixClaimTest.itStopsIfAnotherRunHasItsPrefixNowThoughThatBeganWithAnEqualRow`.

## A second reading

The woken pipe stopped, unless [both inputs began with an equal row](woken-pipe-takes-another-for-its-repeat.md).
By reading, one whose new question gets no answer in 3 s goes on, and does not say so at its end.
