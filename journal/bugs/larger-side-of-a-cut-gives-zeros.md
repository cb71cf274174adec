# The larger side of a cut gave zeros while the smaller saved payments

**Found by.** A second reading of [an earlier fix](two-of-five-give-stale-zeros.md), and again by an independent tester of the known bugs.

**How it showed.** Two of five nodes were cut off, and saved about 35,000 cents for one key. Five seconds later the other three gave a sum of 0, and a fresh read gave the grade `none`.

**Cause.** `LaneSilence` refused only if most homes were silent.

**Fix.** It refuses while any one lane may be saving out of reach. [The decision](../reads-in-a-cut.md) has the rule, and what it costs.
A fresh read is now judged before it fetches tails. So a cut-off node refuses it in about a second, and no longer in 4.5 s.

**Tests.** `StaleTotalsTest`: `theLargerSideRefusesWhileTheSmallerHasAHomeAndMostOfItsHolders` and `alsoIfOneOfThoseIsAStandInForANodeThatHasJustReturned`.
`FreshReadStoriesTest.theLargerSideOfACutRefusesInAboutASecondUnlessStaleResultsAreAllowed`.

One test had required the bug: it killed a home and another of its holders, and wanted an answer. It now stalls a lane whose home lives. Two more require an answer to every read under `grace`, while a region of a large cluster dies, and while two holders of one lane die in turn.

## A second reading

Each node of real clusters was sent payments and read all the time, for totals and two fresh views. Cuts of two and of three nodes gave no short answer while they lasted, but [their ends did](healed-cut-gives-short-totals.md).
With that mended, no read was refused or short under `grace` while one node died and then another, a node was paused, `survive` was changed, two died at once under `two-nodes`, or a member was removed. Nor was one while clocks of three nodes jumped by an hour: one, also beside a dead node, two, or all.
The changed tests are as strict for the new rule. One promise has become weaker: reads of the present fail while a home and most of its lane's holders are dead.
