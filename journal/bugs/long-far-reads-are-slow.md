# A long read of history over far links gets one answer for each round trip

**Open.** It costs only time. `audit --url`, `export` and `bench merge --url` share the code.

**Found by.** It was what was left of [far-audit-waits-for-each-answer](far-audit-waits-for-each-answer.md), and was then measured on separate machines.

**How it shows.** With the regions' round trips, `bench merge --url` read 13 MB a second from 18 nodes. Once the round trips were taken away, it read 227 MB a second. `audit --url` and `export` were not timed there.

**Cause.** An answer has about 1 MB at most (`HistoryRequest.Blocks.MAX_BYTES`), and only it says where the next one begins. So `ServedSeries` has one request under way for each copy, and a copy that is 200 ms away gives at most 5 MB a second.
The copies of a lane are compared entry by entry, so the farthest sets the pace. We did not measure whether this explains the whole gap.

**What is left to try.** No fix was tried. A request could name the position at which to stop, so that a reader can ask for several stretches at once. Or a node could send several answers to one request.
Either takes more of the reader's heap, which now holds two answers for each copy.

**Test.** `FarAuditTest.aLongLaneComesAtMoreThanOneAnswerForEachRoundTrip` is expected to fail. It counts the round trips that are waited for in a row, and wants over 2 MB for each. A lane of 19 MB takes 20.
