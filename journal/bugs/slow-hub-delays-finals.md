# A hub whose disks are all slow delays finals by over 100 ms

**How it shows.** On twelve simulated nodes, three of a lane's five disks are slow, and two of them are all that one hub has. From 10 s after the onset, totals took 391 ms,
against 289 in health. The test allows 100 ms more, and this is 103.

**Found by.** `ImpairedHubTest`, at ab7be240 and 8e100d9d. When the test was written, the figures were 427 and 361. So both have become quicker since, the healthy one more so.

**Cause.** We guessed that the stand-ins were badly placed for good. But the test measures from 10 to 15 s after the onset, and the moves had not ended by then. The hub's two lanes change their holders twice and their leader twice,
and the first change waits for slow disks. At 62e9deaa the last handover came after 12.5 s. Until then totals took 391 ms, and from the next window on 289, as in health.

**Outcome.** Nothing was changed for this. The last handover now comes after 10.5 s, so the median is 291 ms; we did not trace which change gained the 2 s. On three other seeds, totals settled within 13 s, at most 24 ms above the window before the fault.

**Test.** That test keeps its limit and its timing, and is no longer expected to fail. It will fail again if the moves take 1.5 s longer.
