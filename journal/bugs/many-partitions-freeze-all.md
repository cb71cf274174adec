# With many partitions, adding a node froze every node

**How it showed.** With 4,096 partitions, adding one node to six took over 12 s of every node's loop, and as long again at each later start.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** For each copy that moved, `Rebalancer` judged every copy of every partition afresh, and scanned a whole column for each.

**Fix.** It keeps what a move would do to a partition until that partition's owners change, and counts what each node owns in each column. Its decisions are part of the format, and are the same as before.

**Test.** `RebalancerTest.addingANodeIsQuickWithTheMostPartitions`. `theDecisionsStayTheSame` has a digest that was taken from the old code.

**Cost.** Nothing.
