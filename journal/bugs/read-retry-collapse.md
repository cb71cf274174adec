# An overload of reads outlasted its cause

**How it showed.** In [a probe of floods](../floods-of-reads.md#what-is-left), 15,000 results a second fell to 1,364 and stayed there.
In a model of three owners that each answer 1,000 asks a second, 700 reads a second were borne until all three paused for 2 s. Ten seconds after the pause, every read still ended as unavailable.

**Found by.** A developer's measurement, and a review of the journal.

**Cause.** A late read asked all owners, and asked each again every half second: up to 24 asks in place of one. Once all owners were suspects, each new read began with three.

**Fix.** `RetryBudget`. An owner that answers in time may get any number of added asks, so a dead or lagging owner costs no more time than before. Owners that are late share 20 a second, after a burst of 64, for each reader.
A read whose owners answer nothing at all may always go on to one that does. Second opinions are not limited, and nor are subscriptions, which have one read at a time.

The usual budget, a share of all reads, was rejected on paper: when an owner dies, all reads that wait for it need another at once.

**Test.** `ReadOverloadTest`. The collapse showed only where owners work through asks that have been withdrawn, as those in a socket or a loop's queue.

**Cost.** While all owners are late, a read whose ask was lost may end as unavailable, where it would have been asked again.
