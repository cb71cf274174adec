# A sort that read the clock halted nodes of a large cluster

**Found by.** Founding 400 nodes on 400 machines. Within four minutes 9 of one region's 66 had halted with "Comparison method violates its general contract", and no lane began.

**Cause.** `ForwardingNetwork` ranks all members as proxies, those heard lately first. Its comparator asked the clock whether that was still so. After founding, hundreds of peers have been heard
at nearly the same time, so some changed their rank in the middle of a sort. Java notices that only in sorts of 32 items or more. The simulator could not show it, since its clock stands still within a task.

**Fix.** Each member is judged once, before the sort.

**Test.** `ForwardingNetworkTest`, with 400 nodes and a clock that moves at each reading.
