# Over far links an audit waits for one answer after another

**Open.** It costs only time. `export` shares the code.

**Found by.** An independent tester of limits, at a7b1cbc49.

**How it shows.** With the regions' round trips, `audit --url` of 24 nodes took 43.6 s on two threads, against 5.8 s without them. With 32 threads it took 13.3 s.

**Cause.** Each thread reads one lane, and blocks. `ChainedLane` asks that lane's holders in turn, and `ServedSeries` asks ahead only once its answers have grown to their full size.

**What to try.** Ask all holders together, read ahead from the first answer, and read more lanes at once than there are cores. No fix has been tried.

**Test.** `FarAuditTest`, expected to fail. It counts the round trips that are waited for in a row: 3 for a lane with one holder, and 9 with three.
