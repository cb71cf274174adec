# A flood behind narrow links delays finals by over a second

**Open.** No answer is wrong, and no saved event is lost.

**How it shows.** Twelve simulated nodes are offered over twice what their far links carry. Intake is slowed, but one window at the onset takes 2.8 s, and later ones swing between 0.2 and 1.6 s.

**Found by.** [The work on back-pressure](../steering-by-age.md#what-is-left). Before it, finals fell behind without end.

**Cause.** Probably this: a wait is known only when the events that had it arrive, and its report queues in the same links. So the limit acts over a second late, and overshoots.
The onset took 1 s until far links could be widened, and 2.4 s until a limit without a surge began only at 400 ms. We did not trace either.

A trace has since shown that the rise does not count as a surge, since its batches are few.

**Fix.** [A window](../steering-by-a-window.md) kept ten seeds under 1 s, but had other faults, and was taken out.
[Such a rise now counts as a surge](../refusing-only-the-excess.md), so the onset takes 0.8 to 1.8 s.

**Test.** `OverloadTest.farLinksThatCarryTooLittleDelayNoWindowByASecond`, expected to fail.
