# With little memory, views fell ever further behind after one stall

**Found by** an independent tester of the core. Three nodes with `memory_mb=1` kept five views current at 2,000 events a second. After a hold of 28 s their lag grew from 32 to 59 s in 40 s.

**Cause.** A scan of old events gave at least 16 KB, however little room its asker had. The asker kept one step, gave up the rest, and asked for that again. So the waste grew with the lag: the nodes read 3.1 million events a second, against 46,000 while current.

**Fix.** An ask says how many rounds it wants. That has no practical limit until the feed has had to give something up. It is then one, and one more for each 16 that were kept. No partition is asked further ahead of the slowest than that.
The same run then had no lag 10 s after the hold, in one run of one.

**Test.** `ViewStoriesTest.withLittleMemoryCatchingUpReadsEachEventOnlyAFewTimes`. Without the limit it reads 5.4 million events for 12,000.

**Cost.** A feed that was short of room catches up in more round trips for a while. That was not timed with the usual memory.
