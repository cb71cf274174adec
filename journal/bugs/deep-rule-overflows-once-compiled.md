# A deep rule overflowed a small stack once its code was compiled

**Found by** an independent tester of other fixes, when `AlertScreenTest` failed in one run of unchanged code. It was not seen on a node, whose stacks have 512 KB.

**Cause.** `AlertScreen.loosened` called itself for each level of `HAVING`. On the test's stack of 400 KB, the interpreter got through 1,900 levels, but the compiled method fewer than the 1,000 that are allowed. So the outcome hung on whether it had been compiled yet.

**Fix.** It keeps its own stack. A screen is now made for at least 1,450 levels, interpreted and at tiers 1, 3 and 4.

**Test.** `AlertScreenTest.aRuleOfAThousandLevelsIsScreenedAndComparedOnASmallStack`, now repeated so that it meets the compiled code.
