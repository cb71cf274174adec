# An owner that parked windows called a final list of pairs provisional again

**How it showed.** One node under light load, with `window=10ms within=6s memory_mb=2`. A window's list of pairs was final, 3 s later provisional, and final again after 3 s more, in 3 of 3 windows.
A look-up called an authorization's pairs provisional for a whole `within` after its window's were final. No wrong pair was seen.
The test for these found a third fault: the list of one authorization, final before its window had ended, gave 503 once later events were postponed.

**Found by.** A tester who attacked the fix of [parking-takes-finals-back](parking-takes-finals-back.md), on a real process.

**Cause.** A window becomes final by `settledBeforeMicros`, before which every copy is there and checked for repeats. Lists and look-ups went by the mark for totals, which waits at the first parked window, a whole `within` behind.
A list was also final while the window's finals were on the heap, which is 3 s at most. And the refusal for postponed events came before anything asked whether the list was final.

**Fix.** Lists of pairs and look-ups are read from pages and need no totals, so they go by `settledBeforeMicros` too. It never passes a postponed copy. Only a list that is not final is refused for postponed events.

**Test.** `ParkedAnswersTest` now runs until the finals have left the heap, with a `within` of up to 50 windows, stamps of up to 90, postponed events and a short horizon. Each final answer must be the oracle's, and stay final.
A final result must have a final list, and that final look-ups. Readers that wait must be answered with the last signal, and not a millisecond before.

**Cost.** A list of pairs is read before it is refused, or waits, for postponed events. No format changed.
