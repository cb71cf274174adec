# Fresh reads failed for over a second when a long hold ended

**Found by** an independent tester of reads, on real processes, who saw one 503 at each node some seconds after a kill. 0.4.0 did the same.

**How it showed.** The kill was a false trail: the test's hold had lapsed at that moment. In simulation, with no fault, lifting a hold of 25 s failed every fresh read for 1.3 s. With a node dead, each also took 4.5 s to fail.
An intake from Kafka that has caught up after an outage ends such a hold.

**Cause.** A view served fresh reads only while it was within about 3 s of the frontier, so that their tails stay short. When the frontier leapt, every view was far behind it at once, though its tails were no longer than a moment before.

**Fix.** Fresh reads go by where the frontier would be without its leaps of the last 5 to 10 s. The view must keep up with that, and have caught up by then.

**Cost.** After a stall, fresh reads are served from long tails for those seconds too, while owners catch up. They had been refused.

**Test.** `FreshReadsAfterAHoldTest`, whose results are held to brute force.

## A second reading

Three real nodes took about 1,000 events a second, while each was read fresh. A hold lapsed after 60 s, and later two nodes were paused for 20 s. None of about 1,000 reads in the 20 s after the hold failed, and none of those in the 5 s after the stall.
In all 6,000 answers, each count's upper bound had the events before `complete_before` and those that were saved 2 s earlier, and none that had not been sent. That was one run.
