# `replay` read `20261214` as microseconds

**How it showed.** Two events a day apart fell into one second of 1970, and raised a `certain` alert. So did times in seconds, if one other row had an ISO date.

**Found by.** A second reading of the code, and then the real command.

**Cause.** The unit was doubted only if the first and the last time both looked like seconds, or both like milliseconds.

**Fix.** It is also doubted if both look like dates without dashes, or if the first has a mistaken unit and the last is a real time. Small numbers stay lawful, for made-up data.

**Test.** `ReplayTest.numbersThatAreNoMicrosecondsAreNotFiledIn1970`.
