# A view's provisional value lay outside its bounds, and could be graded `certain`

**How it showed.** `value` 0 with `low` 1, in 17 of 47 seeds.

**Found by.** Reading. The simulator had skipped all results that were not final.

**Cause.** A stamp counts as wholly inside from the step in which it begins, unless it goes on beyond the window's last step. That step had not come yet, nor had the one with the midpoint.

**Fix.** A provisional window ends with the last step that is stored.

**Test.** `ViewChecker.judgeUnsure` holds provisional and incomplete results to their bounds, and their counts to the events that they must and may have.
