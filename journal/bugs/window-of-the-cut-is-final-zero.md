# After an accepted loss, the window of the cut was a final zero, and a wide surviving event was withheld

**How it showed.** With `window=20s`, one of three nodes was cut off. In the same window the others saved the only event, gave its final, and lost their disks. After `--accept-loss` that window was final with sum 0.
With `max_uncertainty=10s`, the survivor had saved an event with a stamp of that width, from before the time that the command named. Its window gave 503 for good.

**Found by.** A tester who attacked the fix of [cut-off-survivor-gives-final-zeros](cut-off-survivor-gives-final-zeros.md).

**Cause.** `UnseenWindows` guessed that surviving events end 300 ms after the survivors' highest frontier or reach. But a frontier is no event, and a reach bounds only `earliest`, while the midpoint decides the window.
The 300 ms stood for entries that a survivor has without knowing that they are saved. With a `grace` those lie much further ahead of the frontier.

**Fix.** A survey gives the reach of each copy's last entry, committed or not. Windows are withheld from the first after that reach plus half of `max_uncertainty`, but not before the window of the lowest lane's frontier.
[What is left](last-finals-change-after-loss.md) is open.

**Tests.** In `GoneDisksTest`: `theWindowOfTheCutIsWithheldIfNoSurvivingEventLiesInIt`, `aSurvivingEventWithAWideStampStillCounts` and `soDoesOneThatTheSurvivorDidNotKnowToBeSaved`.

**Cost.** If no lane keeps a majority, the window of the survivors' frontier gives 503 too, unless a surviving event may lie in it. In the peer format, the reach in a survey's answer has that new meaning.
