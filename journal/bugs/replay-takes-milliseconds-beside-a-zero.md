# `replay` read seconds and milliseconds as microseconds if one row's time was 0

**How it showed.** Three payments an hour apart, in milliseconds, fell into one minute of 1970, and raised a `certain` alert. A fourth row had 0 for an unknown time. Without it the file was refused.

**Found by.** An independent tester of the commands.

**Cause.** The unit is judged by the least and the greatest time, since made-up data may start near 0. So [that check](replay-files-dates-in-1970.md) took the one 0 for made-up data.

**Fix.** Times below one second show no unit, and are left out of that judgement.

**Test.** `ReplayTest.numbersThatAreNoMicrosecondsAreNotFiledIn1970`.

**Cost.** Made-up data with nothing between its first second and its 17th minute may now be refused, as it was without that first second.
