# With several time sources, a step of the clock was still forgotten too soon

**Found by.** An independent tester of [the first fix](seen-clock-step-is-forgotten.md), with a real chronyd and a real node.

**How it showed.** chronyd had four sources, as Debian's pool gives, and the clock was set back by 100 ms. Six seconds later the node's stamps reached only 88 ms from its clock.
That showed in one of twelve runs with a node, and did not repeat. chronyd alone was "Not synchronised", and then too sure, in two of three runs with four sources.

**Cause.** The first fix was measured with one source, and made two guesses that four break. Here is chronyd 4.3 alone after a step of 200 ms:

| Measurements of each source since | 0.8 | 1.0 | 1.2 | 1.8 | 2.0 | 2.5 | 4.0 | 4.8 | 5.2 |
|---|---|---|---|---|---|---|---|---|---|
| Its bound, in ms | none | **62** | **125** | **185** | **91** | 223 | 275 | 383 | 200.5 |
| Its estimate's error, in ms | | 174 | 138 | 75 | 160 | 0.4 | 5 | 135 | 0 |

- "Not synchronised" was taken to mean that the next estimate rests on new samples. But a step makes sources disagree, and chronyd then keeps all their old samples.
- Eight updates of the estimate were taken for eight measurements. The sources take turns, so here the eighth came when each had been measured 3.5 times.

By reading, a step that was measured within its own second, and then taken back, was forgotten too.

**Fix.** While a step counts, the node also asks for `sources`, and waits for eight new samples of each one in use. It forgets a step early only if `sourcestats` shows that all samples were dropped, as after a restart or a jump of over 10 s.
A step can be taken back only if no source may have measured it.

Waiting until each source's oldest sample is later than the step was considered. Ages are in whole seconds of the stepped clock, so a sample from just after the step could not be told from one before it, and would keep the step for 64 polls.

**Cost.** With several sources a step counts for about twice as long as before: eight polls of the slowest.

**What is left.** A node that starts after a step can't know of it. A step that chronyd makes while it slews leaves that second's slew in the bound for as long.

**Tests.** In `UnmeasuredStepsTest`, `sourcesThatTakeTurnsMustEachHaveMeasuredOftenEnough` and the two on taking back. `ChronyClockTest.sourcesThatMerelyDisagreeHaveNotStartedOver`.
