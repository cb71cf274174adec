# One running node's wrong clock outvoted the right clocks of all that started

**How it showed.** Five of six nodes were off, and the sixth's monotonic clock went wrong meanwhile. When the five started, with right
clocks, every node said "Most clocks have jumped" and refused all events. If that clock had been slewed 60 s ahead, every frontier went
59 s ahead of true time. If its machine had been suspended for an hour, finals stayed an hour behind.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** A starting node took its steady time from a single peer, against the majority of clocks, and passed it on as its own.
Also, a node that heard no majority carried the time forward on its own clocks, for any length of time, and frontiers followed that.

**Fix.** It takes two running peers to keep a starting node from believing the clocks (`ClockJumpGuard`). Of the peers' steady times it takes
the nearest, and a lone peer's only within half the limit. While a node's clock is not trusted, or no majority has agreed lately, its frontiers
pass no time that no peer vouches for (`SecondOpinion`).

**Tests.** In `CheckedClockTest`: `oneNodeThatRanDoesNotOutvoteTheClocksOfThoseThatStart`, `withoutAMajorityOneNodesFastClocksStillPassNoTimeEarly` and
`oneNodesSteadyTimeDoesNotUseUpTheOthersAllowanceForJumps`.

**Cost.** A start that hears one peer disagree waits the full 3 s. If most clocks really jump while only one node is there to see it, the nodes that
start believe the jump, as a cold start always did. No rule can have both. A machine that was suspended for an hour while the others were off has a monotonic clock
an hour behind all wall clocks, and so has one that ran on while all wall clocks jumped an hour ahead. Every node reads and hears the same in both. To stall whenever
a lone peer says "ahead" would let every suspended machine stop the cluster. See also [the bug that the first version had](restarts-forgive-a-jump.md).

A leap of both clocks of one node [was mended later](leap-of-both-clocks-moves-frontiers.md).
