# `--gone` did not name the earlier times that an accepted loss withholds

**How it showed.** With `within=5s`, the refusal named a time, and no event was lost. After `--accept-loss` the five windows before that time gave 503 for good, though they held 2,839 saved events.
Look-ups of saved events from up to 8.2 s earlier gave 410 `lost`. That broke P80: the operator had not been told.

**Found by.** A tester who attacked the fix of [final-pairs-change-before-named-times](final-pairs-change-before-named-times.md).

**Cause.** The command named only the times of events that may be lost. A window whose pairs can reach those times is withheld too, and so is a look-up or a list of pairs that needs such a window.

**Fix.** `/v1/members/gone` gives both earlier times (`DiskLoss.Tail`). The refusal, the dry run and `--accept-loss` print them in one more sentence.
The promise check excuses a withheld window or look-up only from the times in that sentence, and a look-up only once the command has begun.
It also allows one finding of the audit to span two losses, if both ends and the count fit the windows that may be withheld.

At first two margins were left out: about two horizons around lost older history, and one horizon around withheld windows, in which an absent event can't be denied.
The answer now gives their lengths, and the command prints a sentence for each. The promise check excuses nothing more for them.

**Tests.** `EventsAtRiskTest.theEarliestTimesThatAnyNodeMayWithholdAreNamed` and `soAreTheMarginsAroundOlderHistoryAndForAbsentEvents`, and `LostDisksTest.aClusterThatLostTwoOfThreeDisksGoesOnOnceTheOperatorAgrees` on real processes.

**Not covered.** [Totals that are known are still withheld](loss-withholds-windows-before-it.md).

**Cost.** Five new fields in that answer and in the command's JSON. Nothing more is withheld.
