# A subscription from `Long.MIN_VALUE` gave nothing, and never ended

**How it showed.** A program that wrote `Position.at(Long.MIN_VALUE)` for "from the beginning" got no final and no `onEnd`.

**Found by.** A tester who attacked the Java client with extreme positions.

**Cause.** Rounding that time down to a window overflowed to nearly `Long.MAX_VALUE`, so the subscription waited for the far future.

**Fix.** `Subscription` takes any time before `Micros.BEGINNING` as that time, as owners already did. HTTP takes at most 18 digits, and was not affected.

**Test.** `HonestAnswersTest.aSubscriptionFromBeforeAllTimeGetsTheFirstFinal`.

**Cost.** None.
