# A node forgot a step of its clock within a second, and its stamps missed the true time

**Found by.** An independent tester of assumptions about outside software, with real chronyds, at a7b1cbc49.

**How it showed.** One clock was set back by 50 ms. For the 25 s that the run lasted, most stamps were about 1 ms wide, and ended up to 48 ms before their request was sent.

**Cause.** The step was added to the bound only until the next answer of chronyd. That notices only jumps of over 10 s, and learns of others by its measurements, 64 s or more apart.

**How long a step must count.** The first idea was until chronyd's next measurement. A trial showed that to be too short. chronyd 4.3 polled a source once a second, and that source's time was stepped. Each row is one run, and gives chronyd's bound in ms after each later measurement.

| Step | After running for | 1st | 2nd | 3rd | 4th | 5th | 6th |
|---|---|---|---|---|---|---|---|
| 5 ms | 80 s | **2.9** | 5.3 | 6.1 | 7.4 | 7.8 | 5.3 |
| 20 ms | 30 s | **16.0** | 22.9 | 28.5 | 31.6 | 35.1 | 20.0 |
| 50 ms | 10 s | **42.1** | 59.2 | 77.9 | 86.1 | 66.4 | 50.1 |
| 50 ms | 80 s | **34.6** | 52.5 | 77.1 | 80.1 | 79.4 | 50.1 |
| 200 ms | 30 s | **125.7** | 223.4 | 281.0 | 324.4 | 274.6 | 200.1 |
| 2 s | 80 s | **1,822** | 2,587 | 3,008 | 2,987 | 3,158 | 2,000 |

It fits a line through old and new samples, and gives the old ones up at the sixth. After a jump of 20 s it had no estimate for 3 s, and then the right one.

**Fix.** `UnmeasuredSteps` adds a step to the bound for eight measurements, or until chronyd has dropped its samples. Three kinds of step don't count, or a correction would stop intake for minutes:
one that chronyd made, which shows as a fall of its offset; an announced leap second; and one that was taken back before any measurement.
A gateway likewise drops its node's readings as soon as it sees its two clocks part, and not only at the next reading.

**Cost.** After a foreign step of between 250 ms and 10 s, a node refuses events for eight of chronyd's polls, even if the step was right. `chronyc burst` shortens that.

**Tests.** `UnmeasuredStepsTest`, `ChronyClockTest.aStepWidensTheIntervalThoughARealChronydHasNotNoticedIt` and `BorrowedClockTest`. chronyd's own steps and the leap second are tested only with made-up answers, since no test may set the machine's clock.

## A second reading

With several sources [it did not hold](step-is-forgotten-with-several-sources.md). A node's bound was narrow again within 6 s of a restart of chronyd. chronyd's own steps were only read, not run.
