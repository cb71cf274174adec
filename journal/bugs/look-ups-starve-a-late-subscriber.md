# Look-ups starve a subscriber of the same token that is behind

**Open.** No answer is wrong.

**Found by.** An independent tester of limits, at a7b1cbc49.

**How it shows.** Reading the last 60 windows took 2.4 s at most. Beside 4,096 open look-ups of a busy key's older events, nothing came in 25 s. With another token it took 7.4 s.

**Cause.** Such a look-up takes its turn among the searches. `EventAnswers.found` then starts the count of its pairs as a query, without a turn among those. The token's eight places for queries stay taken, so the stream's question never begins.

**What to try.** Let the count wait for a turn among the queries. No fix has been tried.

**Test.** `SharedSearchTest.aLateStreamTakesTurnsWithLookUpsOfTheSameToken`, expected to fail. All of 100 look-ups are answered before the stream, where turns would let 16 pass at most.
