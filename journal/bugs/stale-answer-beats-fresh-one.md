# A read preferred a stale list of unpaired authorizations to a fresh one

**Found by** an independent tester of reads. With `wait=10s` on an open window and no fault, an authorization was certainly unpaired 7 s after its signal was saved.

**Cause.** `AnswerRanking` took the longer of two provisional answers for the better, and looked at `complete_before` only if they were equally long. That list shrinks as signals come. So do a count whose event an earlier copy moves away, and the bytes of a sum after a refund.

**Fix.** The order is now: nearer to final, later `complete_before`, newer. In a stall all owners have the same `complete_before`, and one of them may be cut off. Only then, and only between two owners, does the higher count of events win. An owner's newer answer always replaces its own older one.

**Tests.** `HedgedReadsTest.aListThatHasShrunkDuringTheWaitIsNotGivenAsItWas` and `aShortListOfACurrentOwnerBeatsALongOneOfAnOwnerThatIsBehind`.

**Cost.** None.
