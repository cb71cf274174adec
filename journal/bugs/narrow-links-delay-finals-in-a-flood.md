# A flood behind narrow links delayed finals by over a second

No answer was wrong, and no saved event was lost.

**Found by.** [The work on back-pressure](../steering-by-age.md#what-is-left). Before it, finals fell behind without end.

**How it showed.** Twelve simulated nodes are offered over twice what their far links carry. One window at the onset took 2.8 s, and about 1.03 s once [such a rise counted as a surge](../refusing-only-the-excess.md). Five seconds later another took up to 1.3 s. Twelve seeds of twelve had a window over 1 s.

**Cause,** from a trace of each home's wait and limit. Behind full links, news of a queue is about a second old, and the limit was made for 300 ms.

- At the onset, it made up for only a third of what had been let in unheard.
- Once the queue had gone, it learned three times as fast, and so tripled in 2 s, to twice what the link carries.

**Fix.** The quicker learning is removed. The first debt allows for three round trips, up to half a second of the limit. [The options and what they cost](../a-flood-and-its-excess.md#narrow-links).

**Test.** `OverloadTest.farLinksThatCarryTooLittleDelayNoWindowByASecond` requires that of each of 20 seeds. The longer story beside it has its limit of 1 s for the first 12 windows again, where it had 3 and 2.
