# Look-ups starved a subscriber of the same token that was behind

No answer was wrong.

**Found by.** An independent tester of limits, at a7b1cbc49.

**How it showed.** Reading the last 60 windows took 2.4 s at most. Beside 4,096 open look-ups of a busy key's older events, nothing came in 25 s. With another token it took 7.4 s.

**Cause.** Such a look-up takes its turn among the searches. It then started the count of its pairs as a query, without a turn among those. The token's eight places for queries stayed taken, so the stream's question never began.

**Fix.** The count waits for a turn among the queries. That alone would leave each of the stream's questions behind thousands of counts, so a token's late streams also have a queue of their own. They wait only for the few jobs that are with the worker.

Beside 4,096 look-ups, the 60 windows then took 1.6 and 0.4 s, against 1.2 s alone.

**Cost.** A token may have 16 short jobs with a partition's worker, in place of 8.

**Test.** `SharedSearchTest.aLateStreamTakesTurnsWithLookUpsOfTheSameToken`.
