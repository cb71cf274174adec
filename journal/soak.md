# Half an hour of faults on 30 machines

## The question

**Does a cluster with views and an S3 store last, at the peak's load for each node, with a fault every half minute?** Nothing saved may be lost, finals and alerts must agree with the audit of the store,
an early checkpoint must still hold, and memory and disks must be flat. 99% of windows should be final within 1 s.

One machine can't say. Its processes share a page cache and a clock, so it has no real power cut and no real step of one node's clock, and 30 nodes at this load need more cores and disk than it has.
Thirty is the smallest number at which a hub has spare nodes to stand in.
