# A look-up gave 404 for an event that had just been saved, or gave another event of the same id

**How it showed.** An event was sent again, with a new `sent`, just under two horizons after its first copy, and got `saved`. Seconds later its look-up gave 404.
And where an id had been used for two events, a look-up with the `sent` of one could give the other, as final, in place of a 503 or a 410.
A 404 without `sent` also read as if the event had never been saved, though only two horizons had been searched.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** `EventAnswers` looked only at copies that count, and took the nearest one however far it was from `sent`. So a repeat was taken for no copy at all, and any counted copy for the right one.

**Fix.** A look-up now names a saved copy, counted or not: one within a horizon of `sent`, or else the newest. It is answered with the last counted copy that does not follow that one.
If the table of ids no longer has it, the archive is read backwards, in jobs of at most two horizons. If `keep` has removed it, the answer is 410. With no such copy, nothing is found, whatever other events the id has.
A 404 says how far back it looked, in `looked_from`, in its detail, in the binary protocol and in `get`.

**Tests.** `LookUpsTest`, `WarmUpAnswersTest.aLookUpOfTheResendGivesTheFirstCopy` and `ReadTest.aLookUpWithoutSentSaysHowFarBackItLooked`.

**Cost.** A look-up also loads the pages of an id's repeats. One for a late repeat reads the archive back to the first copy, which for an id that is repeated for hours may end in 503 [at first](long-walk-back-never-ends.md).
The binary protocol's "not found" has eight more bytes at its end.
