# While chronyd did not answer, a removed token went on working for eight seconds

**Found by.** An independent tester of assumptions about outside software, at a7b1cbc49.

**Cause.** `chronyc` tries for 7 s. It ran on the one thread that also reads the tokens again, times collections, and counts a gateway's deadlines.

**Fix.** The clock has a thread of its own.

**Test.** `CommandShellTest.aSilentTimeDaemonDelaysNoOtherPeriodicTask`.
