# A second forced change could keep numbers that the lane used again

**How it showed.** By reading, and then in a test: the second loss said that more entries were kept than any survivor had. Relays and former holders go by that number, and would have skipped the new entries up to it.

**Found by.** The independent review of b356b388, in its list of suspects, from reading.

**Cause.** The number was the highest that any next voter had committed, also a spare that had missed the first change and still had what that gave up.

**Fix.** Only copies of the present generation count.

**Test.** `ForcedChangeTest.aSecondForcedChangeKeepsNothingOfASpareThatMissedTheFirst`.

**Cost.** Nothing.
