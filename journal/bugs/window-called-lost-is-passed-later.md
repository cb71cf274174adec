# A window that was called lost for good was later passed by a stream of finals

**How it shows.** Five simulated nodes, with `window=100ms`, `within=300ms` and `horizon=1s`. After an accepted loss, a reader was told `lost` for one window of a partition, the first of the doubtful ones.
Later an owner's finals for that partition went past that window, with no error. The run stops there, so it does not say whether those finals were right.

**Found by.** The simulator, seed 13113038. That seed fails in the same way at bea6d03e.

**Cause.** Not known. The windows around it were computed again from the lanes, and left out where their pairs might reach a lost signal. Owners may have decided that differently.

**Not fixed.** No fix was tried.

**Test.** `SimulationTest.noStreamPassesAWindowThatWasCalledLost` is expected to fail.

**Closed later.** No window is withheld or called lost any more ([why](../incomplete.md)). Owners had decided it by the latest stamp that they had seen in the window, which included a repeat only if that came before its first copy. `IncompleteAnswersTest` states the present rule.
