# Wide fresh reads kept small nodes from saving events, and delayed finals

No sum was wrong, and the cluster recovered when the readers stopped.

**Found by.** An independent tester of limits, at a7b1cbc49.

**How it showed.** Three nodes with one core each took 10,000 events a second, while 2,000 readers each asked for 256 keys at a time. Only 1,100 to 5,300 events a second were saved, and finals were 8 to 9 s late. With three keys in a call, nearly all were saved.

**Cause.** `CallScheduler` gives clients' calls half a millisecond in each turn of the loop. The messages and the jobs' ends of fresh reads take no such turns, and nothing but memory bounded them: here half a million keys were under way.

**Fix.** [Two bounds on the keys that are under way](../fresh-reads-past-capacity.md). In the same case 9,997 events a second were saved, no final was over 0.4 s late, and one read in twenty was answered.

**Cost.** A burst of more keys than a reader may have under way is partly refused, where it used to be answered late.

**Test.** `ReadFloodsTest.wideFreshReadsDelayNoFinal`. With 210 readers on nodes that are eight times slower, totals came over 2 s late, and now 0.6 s at most.
