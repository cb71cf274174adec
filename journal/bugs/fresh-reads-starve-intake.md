# Wide fresh reads keep small nodes from saving events, and delay finals

**Open.** No sum was wrong, and the cluster recovers when the readers stop.

**Found by.** An independent tester of limits, at a7b1cbc49.

**How it shows.** Three nodes with one core each took 10,000 events a second, while 2,000 readers each asked for 256 keys at a time. Only 1,100 to 5,300 events a second were saved, and finals were 8 to 9 s late. With three keys in a call, nearly all were saved.

**Cause.** `CallScheduler` gives clients' calls half a millisecond in each turn of the loop. The messages of fresh reads between nodes take no such turns, so they crowd out the rest.

**What to try.** Bound the keys that are under way, and refuse more at once. Give those messages turns. No fix has been tried.

**Test.** `ReadFloodsTest.wideFreshReadsDelayNoFinal`, expected to fail. Simulated nodes pay for the messages but not for the counting, so they are made eight times slower. With 210 readers, totals come over 2 s late within six seconds, against about 0.2 s without readers.
