# A pipe stopped without saying so, or for no reason

**How it showed.** After 20 refused rows, a pipe that stopped at an open quote said only "Saved 5 of 26", with 1,000 rows unread. And one overlong line without any quote ended a pipe. Neither was released.

**Found by.** An independent tester, on real processes, who attacked [the rule that stops a pipe](piped-long-cell-lines-become-payments.md).

**Cause.** The stop was part of a row's fault, and `send` prints only 20. The rule went by the kind of fault, which says nothing of whether a quote is open.

**Fix.** A stop is always printed. The rule asks whether a quote is open.

**Tests.** `CommandsTest.soTheyAreAfterMoreBadRowsThanAreNamed`, `EventReaderTest.aPipeGoesOnAfterABrokenLineThatLeavesNoQuoteOpen`.
