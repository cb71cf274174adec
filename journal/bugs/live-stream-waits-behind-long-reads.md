# A live stream of a large window waits behind its token's costly reads

**Open.** No fix was tried, and it has no test yet. No answer is wrong.

**How it shows.** Thirty readers ask for pages of pairs that take a second each. A stream of finals with the same token comes to a window of 11 MB, waits 10 s, and is ended with 503. At 7 MB, or without the readers, it takes under a second.

**Found by.** An independent tester of reads, on real processes.

**Cause, by reading.** Over 8 MiB, a partition's finals are kept in parts, which only a job can read. The stream then waits in its token's queue of jobs, and for its one long turn.
