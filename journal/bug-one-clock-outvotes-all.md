# One running node's wrong clock outvoted the right clocks of all that started

**How it showed.** Five of six nodes were off, and the sixth's monotonic clock went wrong meanwhile. When the five started, with right
clocks, every node said "Most clocks have jumped" and refused all events. If that clock had been slewed 60 s ahead, every frontier went
59 s ahead of true time. If its machine had been suspended for an hour, finals stayed an hour behind.

**Cause.** A starting node took its steady time from a single peer, against the majority of clocks, and passed it on as its own.
Also, a node that heard no majority carried the time forward on its own clocks, for any length of time, and frontiers followed that.

**Fix.** It takes two running peers to keep a starting node from believing the clocks (`ClockJumpGuard`). Of the peers' steady times it takes
the nearest, and a lone peer's only within half the limit. While a node's clock is not trusted, or no majority has agreed lately, its frontiers
pass no time that no peer vouches for (`SecondOpinion`).

**Tests.** In `CheckedClockTest`: `oneNodeThatRanDoesNotOutvoteTheClocksOfThoseThatStart`, `withoutAMajorityOneNodesFastClocksStillPassNoTimeEarly` and
`oneNodesSteadyTimeDoesNotUseUpTheOthersAllowanceForJumps`.

**Cost.** If most clocks really have jumped and a starting node hears only one running peer, it now believes the jump, as a cold start always did.
No rule can have both: to the starting nodes, that is the same picture as the suspended machine. A start that hears one peer disagree waits the full 3 s.

**Left.** A node whose two clocks leap ahead together by under 5 s looks to itself like a paused one, until its peers have answered again. The lanes that it
leads can be that far ahead. No window closes before the other lanes have passed it too.
