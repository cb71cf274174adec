# A read gave a provisional 0 though an owner that it could reach had the final

**Found** by reading `HedgedRead`, after a cut-off region had answered with zeros that looked like quiet merchants.

**Cause.** A read without a wait stopped too soon in three ways. It took two provisional answers as enough, though both owners could be behind.
It gave up when the second owner was silent, and never asked the third. And it did not ask an owner that had failed in the last few seconds.
It could not do better, since an answer did not say how old it was.

**Fix.** Provisional answers name their owner's frontier. If the best one is stale, the read hears all owners and stand-ins: see [honest-reads.md](../honest-reads.md).

**Tests.** `HedgedReadsTest.aFinalIsFoundOnTheOnlyOwnerThatHasIt` and `anOwnerThatWasSilentAMomentAgoIsAskedBeforeAStaleAnswerIsGiven`.
