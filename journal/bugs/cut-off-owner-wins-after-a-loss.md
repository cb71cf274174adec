# After an accepted loss, a cut-off owner's old answer beat fresh ones

**How it showed.** Three nodes with windows of an hour were restored with `--accept-loss`. One was cut off from its peers, and then a signal was saved. In 27 of 40 reads, a Java client that reached all three still got its authorization as unpaired. In 23, a look-up gave it no pair.

**Found by.** An independent tester, who read [the fix that caused it](provisional-result-hides-a-loss.md). No release had the bug.

**Cause.** In a window that holds a loss, all owners cut `complete_before` down to the same time. `AnswerRanking` then tied, and the last answer won.

**Fix.** In such a window the claim trails the frontier by a fixed time, so owners rank as their frontiers do. It reaches the earlier limit only once no more events can bear on the window.

| Not chosen | Why |
|---|---|
| Send the frontier in a new field | Clients of 0.2.0 could not read the answers |
| Break the tie by the answers' contents | A list of unpaired authorizations both grows and shrinks |

**Cost.** In those windows `complete_before` is lower than it need be, by about two windows at first if they are long.

**Test.** `IncompleteAnswersTest.claimsGrowWithTheFrontierInAWindowThatHoldsALoss`.
