# After routes got longer, a short surge got events refused for over a minute

**Found by.** An independent tester of known issues, at a7b1cbc49.

**How it showed.** Three nodes took 3,000 events a second, and their routes became 145 ms longer. All events were still saved. After a surge of 3 s, up to 18% of the same load was refused as `overloaded`, and some still was 80 s later.

**Cause.** All delay beyond a sender's quickest message counted as a queue, and that baseline rose by only 0.5 ms a second. So the wait stayed above the target of `IngestThrottle`, however much that refused.

**Fix.** [One estimator of delay](../one-estimator-of-delay.md) takes a delay that has had a steady floor for 8 s as distance.

**Cost.** None that we measured.

**Tests.** `LongerRouteTest`, in which 16% of the events had been refused from 30 to 40 s after the surge, `ReturnToNormalTest` and `DelayEstimatorTest`.
