# Many changes of HAVING within one window's size can stop a view

**Open.** No fix was tried, and it has no test yet.

**How it shows.** A view of ten minutes got one post of 10,000 events with long devices. Its `HAVING` then changed 79 times, each time with a new aggregate. It gave no alert for 35 s, and reads got 503. Whether it recovers was not checked.

**Found by.** An independent tester, on real processes, who attacked [the fix for earlier aggregates](old-havings-are-computed-for-ever.md).

**Cause, by reading.** Each new aggregate reaches back a whole window. So that post gets all 80, and passes the limit of 64 MB for one instant.
