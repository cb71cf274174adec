# The web page said three false things

**How it showed.** In Chromium, against three real nodes:

- With `grace = 3s`, a sound cluster was red, with "Finals are waiting".
- After all clocks had been 30 minutes ahead and were mended, it showed a lag of 0 ms and "Finals are flowing". No window closed, and every event was refused.
- For a node that was added and never started, it said "nobody, with 1 down" and "Others stand in for region tokyo".

**Found by.** The independent review of b356b388, in its list of suspects, from reading.

**Cause.** `progress.js` held the lag against a fixed 2 s, cut a negative lag to 0, and took every node that did not answer for one that had work.

**Fix.** A stall begins 2 s, times `pace`, beyond `grace`. A frontier that is over a second ahead of where the clocks would put it is shown as a wait for the clocks.
A joining node that does not answer is named as such in the header, and is not counted as down.

**Tests.** In `PageTest`: `aGraceIsNoStall`, `aFrontierThatIsAheadOfTheClocksIsNotCalledFlowing` and `nobodyStandsInForANodeThatWasAddedAndNotStarted`.

**Cost.** Nothing.
